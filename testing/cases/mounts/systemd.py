"""The package under a real systemd: installing, upgrading, reloading, restarting, shutting down and removing."""
import os, subprocess
from harness import BATON, case, error_of, get, run
from helpers.processes import wait_until
from helpers.stores import servers
from helpers.systemd import build_package, machine

PROMISE = "D10"
ONE_NODE = ("--servers", "1", "--gateways", "1", "--mounts", "1")
FRAMES, FRAME = 20, bytes(1 << 20)
# It closes its frames and syncs none.
RENDER = f"""import sys
for number in range({FRAMES}):
    with open(f"{{sys.argv[1]}}-{{number}}", "wb") as file:
        file.write(bytes({len(FRAME)}))
"""
# A task that takes a moment to stop, and writes its frames as it does.
TASK = """[Unit]
After=remote-fs.target
[Service]
Type=oneshot
RemainAfterExit=yes
ExecStop=sleep 2
ExecStop=python3 /render /film/last
"""
NETWORK = """[Unit]
Before=network.target network-online.target
Wants=network.target
[Service]
Type=oneshot
RemainAfterExit=yes
ExecStop=ip link set lo down
"""


def install(c, node, package):
    """And edits the settings of its mounts."""
    assert (ran := node.install(package)).returncode == 0, ran.stdout
    node.write("/render", RENDER)
    node.do(f"sed -i 's/^SERVERS=.*/SERVERS={servers(c)[0]}/; /^BATON_CREDENTIAL/d' /etc/baton/mount.env")


def by_the_unit(c, node):
    node.do("systemctl enable --now baton-mount@film")


def by_fstab(c, node):
    node.write("/etc/fstab", f"{servers(c)[0]} /film baton _netdev 0 0\n")
    node.do("systemctl daemon-reload; systemctl start film.mount")


def lost(c, name):
    return sum(bool(error_of(get, path := f"{c.a}/{name}-{it}")) or get(path) != FRAME for it in range(FRAMES))


def process_of_the_mount(node):
    return node.do("cat /run/baton/$(mountpoint --fs-devno /film).process").split()[-1]


@case(*ONE_NODE, small="1G", bug="L3701")
def stop_after_a_reload_loses_closed_files(c):
    with machine(c) as node:
        install(c, node, build_package(c))
        for verb in ("restart", "stop"):
            by_the_unit(c, node), node.do(f"systemctl reload baton-mount@film; python3 /render /film/{verb}; systemctl {verb} baton-mount@film")
            if count := lost(c, verb):
                return f"after a reload, `systemctl {verb}` has lost {count} of {FRAMES} closed files"
        return " /film " in node.do("cat /proc/mounts") and "after a reload, a stop has left a dead mount"


def shuts_down(c, mount, upgrades=True):
    with machine(c) as node:
        install(c, node, package := build_package(c))
        node.write("/etc/systemd/system/task.service", TASK), node.write("/etc/systemd/system/network.service", NETWORK)
        node.do("systemctl start network network-online.target"), mount(c, node), node.do("systemctl start task")
        before = process_of_the_mount(node)
        if upgrades and ((upgrade := node.install(package)).returncode or process_of_the_mount(node) == before):
            return f"an upgrade has not replaced the mount: {upgrade.stdout}"
        has_ended = node.shut_down()
    assert run("ip", "link", "set", "lo", "up") == 0
    if count := lost(c, "last"):
        return f"a shutdown has lost {count} of {FRAMES} files that a task wrote as it stopped"
    return not has_ended and "the shutdown hangs"


@case(*ONE_NODE, small="1G", bug="L3701")
def shutdown_after_an_upgrade_loses_the_files_of_a_unit(c):
    return shuts_down(c, by_the_unit)


@case(*ONE_NODE, small="1G", bug="L4362")
def shutdown_after_an_upgrade_loses_the_files_of_a_line_of_fstab(c):
    return shuts_down(c, by_fstab)


@case(*ONE_NODE, small="1G", bug="L4370")
def shutdown_takes_the_network_from_a_line_of_fstab(c):
    return shuts_down(c, by_fstab, upgrades=False)


@case(*ONE_NODE, small="1G", bug="L4363", promise="N109")
def restart_of_the_unit_of_a_line_of_fstab_uncovers_the_disk(c):
    """The restart may fail. The task has nothing open, which would keep the mount busy."""
    task = "while sleep 0.01; do mountpoint --quiet /film || touch /uncovered; done"
    with machine(c) as node:
        install(c, node, build_package(c)), by_fstab(c, node)
        node.do(f"systemd-run --unit task sh -c '{task}'")
        for _ in range(3):
            node.run("systemctl restart film.mount")
        node.do("systemctl stop task; kill -KILL " + process_of_the_mount(node))
        assert wait_until(lambda: node.run("stat --file-system /film").returncode, 60)
        restart = node.run("systemctl restart film.mount")
        if os.path.exists(node.root + "/uncovered") or restart.returncode == 0 or " /film " not in node.do("cat /proc/mounts"):
            return "`systemctl restart` has uncovered the local directory"
        node.do("/usr/lib/batonfs/replace-mounts /film; python3 /render /film/next; systemctl stop film.mount")
        return (lost(c, "next") or " /film " in node.do("cat /proc/mounts")) and "a stop of the unit has lost files, or has left the mount"


@case(*ONE_NODE, small="1G", bug="L4363", promise="N109")
def restart_of_a_unit_with_an_escaped_name_uncovers_the_disk(c):
    with machine(c) as node:
        install(c, node, build_package(c)), node.write("/etc/fstab", f"{servers(c)[0]} /my-film baton _netdev 0 0\n")
        node.do("systemctl daemon-reload; systemctl start /my-film")
        return node.run("systemctl restart /my-film").returncode == 0 and "`systemctl restart` has unmounted it"


@case(*ONE_NODE, small="1G", bug="W4367", promise="N33")
def settings_of_an_instance_with_an_escaped_name_are_ignored(c):
    assert c.baton("volume", "create", "/moana") == 0
    with machine(c) as node:
        install(c, node, build_package(c)), node.write("/etc/baton/mount@my\\x2dfilm.env", f"SERVERS={servers(c)[0]}:/moana\n")
        if shown := node.do("systemctl start 'baton-mount@my\\x2dfilm'; ls /my-film"):
            return f"a mount of an empty volume shows {shown}"
        return not shows(node, "baton_mount", "127.0.0.2:7500/metrics") and "the mount has no metrics"


def with_conffiles(c, package):
    """As releases up to 0.3.0 were packed, whose settings had other comments."""
    script = """
        dpkg-deb --raw-extract "$0" root; mkdir -p root/etc/baton
        for it in "$1"/packaging/*.env; do { echo '# An earlier release.'; cat "$it"; } >root/etc/baton/"${it##*/}"; done
        (cd root; find etc -type f -printf '/%p\\n') >root/DEBIAN/conffiles
        dpkg-deb -Znone --build root earlier.deb; rm -r root"""
    subprocess.check_call(["sh", "-ec", script, package, os.getcwd()], cwd=c.small)
    return c.small + "/earlier.deb"


@case(*ONE_NODE, small="1G", bug="P4364", promise="none")
def upgrade_over_edited_settings_asks_a_question(c):
    with machine(c) as node:
        install(c, node, with_conffiles(c, package := build_package(c))), by_the_unit(c, node)
        before = node.do("cat /etc/baton/mount.env")
        if (upgrade := node.install(package)).returncode or node.do("cat /etc/baton/mount.env") != before:
            return f"an upgrade has failed, or has changed the settings: {upgrade.stdout}"
        node.do("python3 /render /film/frame; dpkg --no-triggers --remove batonfs")
        if (left := node.do("find /etc/systemd/system -name 'baton*'; grep ' /film ' /proc/mounts || true")) or lost(c, "frame"):
            return f"a removal has lost files, or has left {left}"
        node.do("dpkg --no-triggers --purge batonfs")
        return (left := node.run("ls /etc/baton/*.env")).returncode == 0 and f"a purge has left {left.stdout}"


def issue(c, node, role):
    """As the manual says, it stays root's alone."""
    subprocess.check_call([BATON, "credential", "issue", c.dir + "/store", f"unit-{role}", "--role", role], cwd=c.small)
    node.write(path := f"/etc/baton/{role}.pem", get(f"{c.small}/unit-{role}.pem").decode()), node.do("chmod 600 " + path)


def shows(node, words, address):
    return wait_until(lambda: words in node.run(f'curl --silent --user ":$(cat /etc/baton/metrics-password)" {address}').stdout, 90)


@case(*ONE_NODE, "--tls", small="1G", bug="P4365", promise="none")
def units_of_the_page_and_of_mirrors_do_not_work_as_packed(c):
    with machine(c) as node:
        install(c, node, build_package(c)), issue(c, node, "monitor"), issue(c, node, "admin")
        node.do(f"sed -i 's/^SERVERS=.*/SERVERS={servers(c)[0]}/; s#^VAULT=.*#VAULT=/vault#' /etc/baton/web.env /etc/baton/mirror.env")
        for volume in ("moana", "coco"):
            assert c.baton("volume", "create", "/" + volume) == 0
        node.do("install -d -o baton /vault; systemctl enable --now baton-web baton-mirror@moana baton-mirror@coco")
        if not shows(node, "<html", "127.0.0.1:7480"):
            return f"the page does not start: {node.do('journalctl --unit baton-web --lines 3')}"
        if not all(shows(node, "baton_mirror_age_seconds", f"127.0.0.2:{port}/metrics") for port in (7600, 7601)):
            return f"a mirror has no metrics, or makes no copy: {node.do('journalctl --unit baton-mirror@* --lines 6')}"
        return "baton_" in node.do("curl --silent 127.0.0.2:7600/metrics") and "the metrics need no password"


@case(*ONE_NODE, small="1G", bug="P4365", promise="none")
def alert_on_lost_writes_has_no_metrics(c):
    with machine(c) as node:
        install(c, node, build_package(c)), node.do("systemctl start baton-mount@film baton-mount@shows; systemctl reload baton-mount@film")
        if not all(shows(node, "baton_mount_lost_writes_total", f"127.0.0.2:{port}/metrics") for port in (7500, 7501)):
            return "a mount of the unit has no metrics"


@case(*ONE_NODE, "--tls", small="1G", bug="P4365", promise="none")
def vault_of_the_mirrors_can_have_no_settings(c):
    """The file is refused for its line, before any store is asked."""
    with machine(c) as node:
        install(c, node, build_package(c)), issue(c, node, "admin"), node.write("/etc/baton/vault.conf", "this is no setting\n")
        assert c.baton("volume", "create", "/moana") == 0
        store = "VAULT=s3://vault?conf=/etc/baton/vault.conf AWS_ENDPOINT=http://127.0.0.1:1 AWS_ACCESS_KEY_ID=none AWS_SECRET_ACCESS_KEY=none"
        node.write("/etc/baton/mirror@moana.env", "\n".join([f"SERVERS={servers(c)[0]}", *store.split()]))
        node.do("systemctl start baton-mirror@moana")
        log = lambda: node.do("journalctl --unit baton-mirror@moana --output cat")
        assert wait_until(lambda: "vault.conf" in log(), 90), log()
        return "vault.conf/moana" in log() and f"the volume's name has been added to that of the settings: {log()}"
