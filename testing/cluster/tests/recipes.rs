//! Runs the blocks of docs/recipes.md. Only their paths are changed, to those of the test's cluster.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};

use baton_testing::tree::describe;
use baton_testing::{Cluster, binary, eventually};
use serde_json::{Value, json};

/// What farms that began with release 0.2.1 use in place of `baton run`.
const WITH_SYNC: &str = r#"#!/bin/sh -e
witness=$(mktemp -p "$1" .with-sync.XXXXXX)
exec 3>"$witness"
rm "$witness"
shift
"$@" 3<&-
sync --file-system /dev/fd/3
flock 3
"#;

/// The blocks of code under a heading.
fn blocks<const N: usize>(heading: &str) -> [&'static str; N] {
    let mut sections = include_str!("../../../docs/recipes.md").split("\n## ");
    let section = sections.find(|it| it.starts_with(heading)).expect("the page has that heading");
    let fenced = section.split("```").skip(1).step_by(2);
    Vec::from_iter(fenced.map(|it| it.split_once('\n').unwrap().1)).try_into().unwrap()
}

/// A machine with the first mount at `/film`, whose `$other` is the second.
fn shell(cluster: &Cluster, script: &str) -> Command {
    let script = script.replace("/film", cluster.mount(0).to_str().unwrap());
    let path = format!("{}/bin:{}", cluster.dir().display(), std::env::var("PATH").unwrap());
    let mut shell = Command::new("sh");
    shell.args(["-ec", &script]).current_dir(cluster.dir()).env("PATH", path);
    shell.env("BATON_CLUSTER", cluster.dir()).env("other", cluster.mount(1));
    shell
}

#[track_caller]
fn stdout(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
fn run(cluster: &Cluster, script: &str) -> String {
    stdout(&mut shell(cluster, script))
}

fn fails(cluster: &Cluster, script: &str) -> bool {
    !shell(cluster, script).status().unwrap().success()
}

fn save(cluster: &Cluster, file: &str, text: &str) {
    run(cluster, &format!("cat >{file} <<'END'\n{text}END\nchmod +x {file}"));
}

/// With the volume /moana, and `baton` among the shell's commands.
fn studio(mount_options: &str) -> Cluster {
    let cluster = Cluster::builder().servers(1).option("--mount-options", mount_options).start();
    run(&cluster, &format!("chmod 755 .; mkdir bin; ln -s {} bin/baton", binary().display()));
    run(&cluster, "baton volume create /moana");
    cluster
}

#[test]
fn a_task_that_is_reported_done_outlives_its_mount_and_one_that_may_not_fails() {
    let cluster = studio("defaults");
    run(&cluster, "mkdir /film/moana/shot010");
    let [recipe, acknowledge] = blocks("Reporting a task");
    let task = |script: &str| {
        let task = recipe.replace("kick frame.ass", &format!("sh -ec '{script}'"));
        format!("export shot=/film/moana/shot010; {task}")
    };
    assert!(fails(&cluster, &task("false")));

    // The renderer notices nothing.
    let is_done_despite = |fault: &dyn Fn()| {
        let mut task = shell(&cluster, &task("exec 4>$shot/1.exr; echo pixels >&4; echo; read go"));
        let mut task = task.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        assert_eq!(next_line(&mut task), "");
        fault();
        writeln!(task.stdin.as_ref().unwrap()).unwrap();
        task.wait().unwrap().success()
    };
    assert!(is_done_despite(&|| ()));
    eventually("an eviction overtakes a frame's write-back", || {
        let is_done = is_done_despite(&|| {
            cluster.pause("mount-0");
            cluster.baton(&["evict", "mount-0"]);
            cluster.resume("mount-0");
        });
        let is_lost = fails(&cluster, "grep pixels $other/moana/shot010/1.exr");
        if is_lost {
            assert!(!is_done && fails(&cluster, &task("cat $shot/1.exr")));
            run(&cluster, &task("true"));
        }
        run(&cluster, acknowledge);
        is_lost
    });

    run(&cluster, &task("seq 999999 >$shot/2.exr"));
    cluster.kill("mount-0");
    run(&cluster, "seq 999999 | cmp - $other/moana/shot010/2.exr");
    cluster.up();
    assert!(!is_done_despite(&|| {
        cluster.kill("mount-0");
        cluster.up();
    }));
}

#[test]
fn a_task_fails_after_an_expiry_though_its_scratch_file_is_gone_and_another_has_been_told() {
    let cluster = studio("defaults");
    save(&cluster, "bin/with-sync", WITH_SYNC);
    let steps =
        "echo pixels >tile; echo; read go; until rm -f tile; do sleep 0.1; done; echo; read go";
    let mut task = shell(&cluster, &format!("cd /film/moana; with-sync . sh -c '{steps}'"));
    let mut task = task.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    assert_eq!(next_line(&mut task), "");
    let mut older = fs::File::create(cluster.mount(0).join("older")).unwrap();
    older.write_all(b"x").unwrap();
    cluster.baton(&["evict", "mount-0"]);
    eventually("the mount knows", || older.write_all(b"x").is_err());
    drop(older);
    eventually("it works again", || !fails(&cluster, "rm -f /film/older"));
    writeln!(task.stdin.as_ref().unwrap()).unwrap();
    assert_eq!(next_line(&mut task), "");
    eventually("a new task succeeds", || !fails(&cluster, "with-sync /film/moana true"));
    writeln!(task.stdin.as_ref().unwrap()).unwrap();
    assert!(!task.wait().unwrap().success());
}

fn next_line(child: &mut Child) -> String {
    let line = BufReader::new(child.stdout.as_mut().unwrap()).lines().next();
    line.expect("it has ended").unwrap()
}

/// A shell in a container, which ends with its input.
struct Container(Child);

impl Container {
    /// It runs as `nobody`, with no capabilities, and with `farm` of the cluster's directory bound.
    fn start(cluster: &Cluster, destination: &str, propagation: &str) -> Container {
        run(cluster, "mkdir -p rootfs/bin; cp /bin/busybox rootfs/bin/sh; runc spec");
        let file = cluster.dir().join("config.json");
        let mut spec: Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
        spec["process"] = json!({"args": ["/bin/sh"], "cwd": "/", "user": {"uid": 65534}});
        spec["linux"]["resources"] = Value::Null;
        spec["linux"]["rootfsPropagation"] = "rslave".into();
        spec["mounts"].as_array_mut().unwrap().push(json!({
            "type": "bind",
            "source": cluster.dir().join("farm"),
            "destination": destination,
            "options": ["rbind", propagation],
        }));
        fs::write(file, spec.to_string()).unwrap();
        let mut runc = shell(cluster, "exec runc --root containers --rootless true run ${PWD##*/}");
        Container(runc.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap())
    }

    fn succeeds(&mut self, script: &str) -> bool {
        writeln!(self.0.stdin.as_ref().unwrap(), "({script}) >&2; echo $?").unwrap();
        next_line(&mut self.0) == "0"
    }
}

impl Drop for Container {
    fn drop(&mut self) {
        let _ = self.0.wait();
    }
}

fn assert_outlasts_restarts([source, destination, propagation]: [&str; 3]) {
    assert_eq!(source, "/farm");
    let cluster = studio("defaults");
    run(&cluster, "chmod 777 $other/moana; mkdir farm; mount --bind --make-shared farm farm");
    let mountpoint = cluster.dir().join("farm/film");
    fs::create_dir(&mountpoint).unwrap();
    let mount = || {
        let arguments = ["mount", &cluster.addresses()[0], mountpoint.to_str().unwrap()];
        cluster.spawn("mount-node", cluster.command(&arguments));
        eventually("it is mounted", || cluster.log("mount-node").contains("mounted mountpoint="));
    };
    mount();
    let mut container = Container::start(&cluster, destination, propagation);
    let mut renders = |frame: u32| {
        run(&cluster, &format!("seq {frame} 99999 >$other/moana/{frame}.usd"));
        container
            .succeeds(&format!("cd /farm/film/moana && cp {frame}.usd {frame}.exr && sync -f ."))
            && !fails(&cluster, &format!("seq {frame} 99999 | cmp - $other/moana/{frame}.exr"))
    };
    assert!(renders(1));
    for (frame, stop) in [(2, Cluster::kill as fn(&Cluster, &str)), (3, Cluster::terminate)] {
        stop(&cluster, "mount-node");
        assert!(!renders(frame), "it works without a mount");
        mount();
        assert!(renders(frame), "it does not see the new mount");
    }
}

#[test]
fn a_container_outlasts_restarts_of_its_hosts_mount() {
    let [command] = blocks("Containers");
    let volume = command.split(' ').skip_while(|it| *it != "--volume").nth(1).unwrap();
    assert_outlasts_restarts(Vec::from_iter(volume.split(':')).try_into().unwrap());
}

#[test]
fn so_does_one_with_the_volume_of_the_pod() {
    let [manifest] = blocks("Kubernetes");
    let to_json = "import json, sys, yaml; print(json.dumps(yaml.safe_load(sys.argv[1])['spec']))";
    let spec = stdout(Command::new("/usr/bin/python3").args(["-c", to_json, manifest]));
    let spec: Value = serde_json::from_str(&spec).unwrap();
    let (volume, mount) = (&spec["volumes"][0], &spec["containers"][0]["volumeMounts"][0]);
    assert_eq!(volume["name"], mount["name"]);
    assert_outlasts_restarts([
        volume["hostPath"]["path"].as_str().unwrap(),
        mount["mountPath"].as_str().unwrap(),
        if mount["mountPropagation"] == "HostToContainer" { "rslave" } else { "rprivate" },
    ]);
}

/// Starts smbd with the recipe, on loopback and with its state in the cluster's directory. Returns its port.
fn start_samba(cluster: &Cluster) -> u16 {
    let [recipe] = blocks("Samba");
    // No connection can take it meanwhile, as it could one that the kernel chooses.
    let port = (20445..).find(|port| TcpListener::bind(("127.0.0.1", *port)).is_ok()).unwrap();
    let mut settings = format!(
        "[global]\nsmb ports = {port}\ninterfaces = 127.0.0.1\nbind interfaces only = yes\n\
         netbios name = localhost\ndisable netbios = yes\nload printers = no\n"
    );
    for place in [
        "private dir",
        "lock dir",
        "state directory",
        "cache directory",
        "pid directory",
        "ncalrpc dir",
    ] {
        settings += &format!("{place} = {}/samba\n", cluster.dir().display());
    }
    save(cluster, "smb.conf", &(settings + recipe));
    run(cluster, "mkdir samba; printf 'sesame\nsesame\n' | smbpasswd -c smb.conf -s -a nobody");
    let mut smbd = shell(
        cluster,
        "exec /usr/sbin/smbd --foreground --debug-stdout -l $PWD/samba -s $PWD/smb.conf",
    );
    smbd.stdin(Stdio::null());
    cluster.spawn("smbd", smbd);
    eventually("smbd listens", || TcpStream::connect(("127.0.0.1", port)).is_ok());
    port
}

#[test]
fn samba_serves_a_volume_with_its_snapshots_as_previous_versions() {
    let cluster = studio("sync_close");
    run(&cluster, "chmod 777 /film/moana; seq 999999 >scene; echo tag >tag");
    let port = start_samba(&cluster);
    let smb = |commands: &str| {
        let client = format!("smbclient -s smb.conf -p {port} -t 120 -U nobody%sesame");
        run(&cluster, &format!("{client} //127.0.0.1/moana -c '{commands}'"))
    };
    smb(
        "mkdir shot; put scene shot/saving; put tag shot/saving:tag; rename shot/saving shot/a.usd",
    );
    run(&cluster, "cmp scene $other/moana/shot/a.usd");
    assert_eq!(run(&cluster, "stat -c %U $other/moana/shot/a.usd"), "nobody\n");

    run(&cluster, "baton volume set /moana --keep hourly=24");
    eventually("a snapshot is taken", || !run(&cluster, "ls /film/moana/.snapshot").is_empty());
    run(&cluster, "cd $other/moana/shot; echo take 2 >a.usd; echo pixels >1.exr");
    smb("get SHOT/A.USD new; get shot/1.exr frame; get shot/a.usd:tag stream");
    assert_eq!(run(&cluster, "cat new frame stream"), "take 2\npixels\ntag\n");

    let versions = smb("allinfo shot/a.usd");
    let first = versions.lines().filter(|it| it.starts_with("@GMT-")).min();
    smb(&format!("get {}/shot/a.usd old", first.unwrap_or_else(|| panic!("{versions}"))));
    run(&cluster, "cmp scene old");
    smb("deltree shot");
    assert_eq!(run(&cluster, "ls $other/moana"), "");
}

/// As a shell spells them. Each means something to one of the recipes' programs.
const ODD_NAMES: &str = r#"'#1_assets' ';old' -rf '- x' ' a b ' '*' '[a]' 'a\b' '...' '~' 'a@b' 'a:b' "it's" \
    "$(printf 'new\nline')" "$(printf 'r\r')" "$(printf '\377\033[2J')""#;

#[test]
fn l3310_w3307_each_kind_of_backup_follows_changes_under_odd_names() {
    let cluster = studio("defaults");
    let (moana, vault) = (cluster.mount(1).join("moana"), cluster.dir().join("vault"));
    let place =
        |it: &str| it.replace("s3://vault", "/backup").replace("/backup", vault.to_str().unwrap());
    let [mirror, restore, changes, tar] = blocks("Backing up").map(place);
    save(&cluster, "bin/backup", &tar);
    run(&cluster, "mkdir vault");
    let each = |step: &str| format!("for it in {ODD_NAMES}; do it=./$it; {step}; done");
    let days = [
        each(r#"mkdir "$it"; echo 1 >"$it/$it"; echo 2 >"$it.top"; ln "$it.top" "$it/link""#),
        "mkdir shot010; echo 3 >note".into(),
        each(r#"echo 4 >>"$it/$it"; echo 5 >"$it/new""#),
        "echo 6 >>note".into(),
        "chmod 750 .; setfattr -n user.show -v moana .".into(),
        each(r#"mv "$it" "$it.moved"; ln -s "$it.moved" "$it""#),
        each(r#"rm "$it" "$it.moved/new"; mv "$it.top" "$it"; echo 7 >>"$it""#),
        "rm -r ./*.moved ./....moved shot010; ln note again".into(),
        "chmod 755 .".into(),
    ];
    run(
        &cluster,
        "baton snapshot create moana@0; rsync -aHAXS /film/moana/.snapshot/0/ vault/tree",
    );
    for (before, day) in days.iter().enumerate() {
        let now = before + 1;
        run(&cluster, &format!("cd $other/moana; {day}; baton snapshot create moana@{now}"));
        let expected = describe(&moana.join(format!(".snapshot/{now}")));
        let dated = |it: &str| {
            it.replace("monday", &before.to_string()).replace("tuesday", &now.to_string())
        };
        run(&cluster, &dated(&changes));
        assert_eq!(describe(&vault.join("tree")), expected, "after {day}");
        if now == 3 {
            run(
                &cluster,
                &format!("backup; {mirror} {} rm -r /film/moana/shot010.2", dated(&restore)),
            );
            assert_eq!(describe(&cluster.mount(0).join("restored")), expected);
            run(&cluster, "mkdir out; tar -C out -G -xf vault/*.tar; diff -r out vault/tree");
        }
    }
}

#[test]
fn a_task_runs_in_a_directory_of_any_name() {
    let cluster = studio("defaults");
    let [recipe, acknowledge] = blocks("Reporting a task");
    let task = recipe
        .replace("/film/moana", "\"$shot\"")
        .replace("kick frame.ass", r#"touch "$shot/$it""#);
    let acknowledge = acknowledge.replace("/film/moana/shot010", "\"$shot\"");
    let steps = format!(
        r#"shot=/film/moana/$it; mkdir "$shot"; {task} {acknowledge} test -f "$other/moana/$it/$it""#
    );
    run(&cluster, &format!("for it in {ODD_NAMES}; do {steps}; done"));
}

#[test]
fn a_backup_and_its_restore_give_the_same_tree() {
    let cluster = studio("defaults");
    let (moana, vault) = (cluster.mount(1).join("moana"), cluster.dir().join("vault"));
    let place =
        |it: &str| it.replace("s3://vault", "/backup").replace("/backup", vault.to_str().unwrap());
    let [mirror, restore, changes, tar] = blocks("Backing up").map(place);
    run(
        &cluster,
        "mkdir vault; cd $other/moana; mkdir shot010; seq 99999 >shot010/a; ln shot010/a b",
    );
    run(
        &cluster,
        "cd $other/moana; mkdir -p now/a/b v2 old/in; echo 1 >now/f; echo 2 >v2/f; echo 3 >e; ln e old/in/e; echo old >c; setfacl -m u:7:r b; baton snapshot create moana@monday",
    );
    run(
        &cluster,
        &format!(
            "{mirror} rsync -aHAX --modify-window=-1 /film/moana/.snapshot/monday/ vault/tree"
        ),
    );
    run(
        &cluster,
        "cd $other/moana; rm -r c now; ln -s v2 now; mv old new; ln -s b d; echo >>b; baton snapshot create moana@tuesday",
    );
    run(&cluster, &(mirror + &restore));
    assert_eq!(
        describe(&cluster.mount(0).join("restored")),
        describe(&moana.join(".snapshot/tuesday"))
    );
    assert!(run(&cluster, "getfacl -n /film/restored/b").contains("user:7:r--"));
    run(&cluster, "cmp /film/moana/shot010.monday/a /film/moana/.snapshot/monday/b");
    run(&cluster, &changes);
    assert_eq!(describe(&vault.join("tree")), describe(&moana.join(".snapshot/tuesday")));

    // P1106. To `tar`, a file that has changed within the present second is new.
    save(&cluster, "bin/backup", &tar);
    eventually("a night's archive lacks the files that have not changed", || {
        run(&cluster, "rm -f vault/*.tar; backup");
        !run(&cluster, "tar -tf vault/*.tar").contains("shot010/a")
    });
    run(
        &cluster,
        "rm vault/*.tar; echo >>$other/moana/b; backup; tar -tf vault/*.tar | grep shot010/a",
    );
}
