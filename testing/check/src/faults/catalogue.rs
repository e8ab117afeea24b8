//! Every fault, by name.

use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;

use super::Options;
use super::store::{self, MONITOR};
use super::strike::{Reach, Strike, Way};

/// Faults of different targets can be combined.
#[derive(Clone, Copy, PartialEq)]
pub enum Target {
    Servers,
    Gateways,
    Keepers,
    Client,
    Programs,
    Store,
    Network,
    Clock,
    Everything,
}

pub struct Fault {
    pub name: &'static str,
    pub target: Target,
    pub possible: fn(&Options) -> bool,
    pub cause: fn(&Strike) -> Result<()>,
}

const fn fault(name: &'static str, target: Target, cause: fn(&Strike) -> Result<()>) -> Fault {
    Fault { name, target, possible: |_| true, cause }
}

const fn on_rados(fault: Fault) -> Fault {
    Fault { possible: |options| options.store == store::Kind::Rados, ..fault }
}

const fn on_directory(fault: Fault) -> Fault {
    Fault { possible: |options| options.store == store::Kind::Directory, ..fault }
}

const fn on_mount(name: &'static str, cause: fn(&Strike) -> Result<()>) -> Fault {
    Fault { name, target: Target::Client, possible: |options| options.mounts > 0, cause }
}

const fn on_two_mounts(name: &'static str, cause: fn(&Strike) -> Result<()>) -> Fault {
    Fault { name, target: Target::Client, possible: |options| options.mounts > 1, cause }
}

const fn on_library(name: &'static str, cause: fn(&Strike) -> Result<()>) -> Fault {
    Fault { name, target: Target::Client, possible: |options| options.libraries > 0, cause }
}

const fn on_gateways(name: &'static str, cause: fn(&Strike) -> Result<()>) -> Fault {
    Fault { name, target: Target::Gateways, possible: |options| options.gateways > 0, cause }
}

const fn on_keepers(name: &'static str, cause: fn(&Strike) -> Result<()>) -> Fault {
    Fault { name, target: Target::Keepers, possible: |options| options.keepers > 0, cause }
}

/// A takeover may wait while most keepers are away, so these come alone.
const fn on_all_keepers(name: &'static str, cause: fn(&Strike) -> Result<()>) -> Fault {
    Fault { target: Target::Everything, ..on_keepers(name, cause) }
}

pub const FAULTS: &[Fault] = {
    use Target::*;
    &[
        fault("kill-server", Servers, |s| s.kill_servers(1, s.past_takeover())),
        fault("restart-server", Servers, |s| s.kill_servers(1, Duration::from_millis(200))),
        fault("stop-server", Servers, |s| s.stop_server(false)),
        fault("drain-server", Servers, |s| s.stop_server(true)),
        fault("server-elsewhere", Servers, |s| s.relocate_server()),
        fault("empty-disk", Servers, |s| s.change_disk("rm -rf $disk; mkdir $disk")),
        fault("old-disk", Servers, |s| s.change_disk("rm -rf $disk; cp -a $disk.old $disk")),
        fault("kill-successor", Servers, |s| s.kill_successor()),
        fault("kill-minority", Servers, |s| s.kill_servers(s.minority(), s.past_takeover())),
        fault("kill-all-but-one", Servers, |s| s.kill_servers(s.everyone() - 1, s.past_takeover())),
        fault("pause-server", Servers, |s| s.pause_servers(1, s.past_takeover())),
        fault("blink-server", Servers, |s| s.pause_servers(1, s.around_read_lease())),
        fault("wake-after-trim", Servers, |s| s.pause_until_trimmed()),
        fault("isolate-server", Servers, |s| s.cut_servers(1, Reach::All, Way::Both)),
        fault("isolate-minority", Servers, |s| s.cut_servers(s.minority(), Reach::All, Way::Both)),
        fault("deaf-server", Servers, |s| s.cut_servers(1, Reach::All, Way::In)),
        fault("mute-server", Servers, |s| s.cut_servers(1, Reach::All, Way::Out)),
        fault("server-from-peers", Servers, |s| s.cut_servers(1, Reach::Servers, Way::Both)),
        fault("server-deaf-to-peers", Servers, |s| s.cut_servers(1, Reach::Servers, Way::In)),
        fault("server-mute-to-peers", Servers, |s| s.cut_servers(1, Reach::Servers, Way::Out)),
        on_rados(fault("server-mute-to-store", Servers, |s| {
            s.cut_servers(1, Reach::Store, Way::Out)
        })),
        on_rados(fault("server-from-store", Servers, |s| {
            s.cut_servers(1, Reach::Store, Way::Both)
        })),
        on_rados(fault("server-deaf-to-store", Servers, |s| {
            s.cut_servers(1, Reach::Store, Way::In)
        })),
        on_mount("kill-mount", |s| s.kill_client(s.a_mount(), "")),
        on_mount("mount-empty-disk", |s| s.kill_client(s.a_mount(), "rm -rf $disk; mkdir $disk")),
        on_mount("mount-old-disk", |s| s.age_mounts_disk()),
        on_mount("mount-damaged-disk", |s| {
            let damage = "find $disk -type f -size +8k -exec dd if=/dev/urandom of={} bs=16 seek=300 count=1 conv=notrunc ';'";
            s.kill_client(s.a_mount(), damage)
        }),
        // Alone, because `umount` cannot report what another fault lost.
        Fault { target: Everything, ..on_mount("unmount", |s| s.unmount(s.a_mount())) },
        on_library("kill-library", |s| s.kill_client(s.a_library(), "")),
        on_mount("pause-mount", |s| s.pause_client(s.a_mount(), s.around_read_lease())),
        on_library("pause-library", |s| s.pause_client(s.a_library(), s.around_read_lease())),
        on_mount("expire-mount", |s| s.pause_client(s.a_mount(), s.past_write_lease())),
        on_library("expire-library", |s| s.pause_client(s.a_library(), s.past_write_lease())),
        fault("isolate-client", Client, |s| s.cut_client(Way::Both, s.past_write_lease())),
        fault("deaf-client", Client, |s| s.cut_client(Way::In, s.past_takeover())),
        fault("mute-client", Client, |s| s.cut_client(Way::Out, s.past_takeover())),
        on_rados(fault("client-from-store", Client, |s| s.cut_client_from_store())),
        fault("evict-client", Client, |s| s.evict()),
        Fault { target: Everything, ..on_mount("revoke-credential", |s| s.revoke()) },
        fault("client-mute-to-owner", Client, |s| s.cut_from_owner(Way::Out)),
        fault("client-from-owner", Client, |s| s.cut_from_owner(Way::Both)),
        fault("client-deaf-to-owner", Client, |s| s.cut_from_owner(Way::In)),
        fault("slow-store", Store, |s| s.slow_store()),
        fault("stall-store", Store, |s| s.stall_store(s.past_write_lease())),
        fault("full-store", Store, |s| s.fill_store()),
        on_rados(fault("kill-osd", Store, |s| s.hit_daemon(s.an_osd(), Signal::KILL))),
        on_rados(fault("freeze-osd", Store, |s| s.hit_daemon(s.an_osd(), Signal::STOP))),
        on_rados(fault("osd-empty-disk", Store, |s| s.wipe_osd())),
        on_rados(fault("kill-monitor", Store, |s| s.hit_daemon(MONITOR, Signal::KILL))),
        on_rados(fault("freeze-monitor", Store, |s| s.hit_daemon(MONITOR, Signal::STOP))),
        fault("reset-connections", Network, |s| s.reset_connections()),
        fault("lose-packets", Network, |s| s.lose_packets()),
        fault("jump-clocks", Clock, |s| s.jump_clocks()),
        fault("kill-all-servers", Servers, |s| s.kill_servers(s.everyone(), s.past_write_lease())),
        fault("pause-all-servers", Servers, |s| {
            s.pause_servers(s.everyone(), s.past_write_lease())
        }),
        fault("power-cut", Everything, |s| s.cut_power()),
        on_gateways("kill-gateway", |s| s.kill_gateways(&s.a_gateway(), s.past_takeover())),
        on_gateways("kill-all-gateways", |s| {
            s.kill_gateways(&s.every_gateway(), s.past_takeover())
        }),
        on_gateways("pause-gateway", |s| s.pause_gateways(&s.a_gateway())),
        on_gateways("pause-all-gateways", |s| s.pause_gateways(&s.every_gateway())),
        on_gateways("isolate-gateway", |s| s.cut_gateway(Reach::All, Way::Both)),
        on_gateways("mute-gateway", |s| s.cut_gateway(Reach::All, Way::Out)),
        Fault {
            possible: |options| options.gateways > 0 && options.store == store::Kind::Rados,
            ..on_gateways("gateway-from-store", |s| s.cut_gateway(Reach::Store, Way::Both))
        },
        on_keepers("keeper-power-cut", |s| s.cut_keepers_power(&s.a_keeper(), "")),
        on_keepers("keeper-empty-disk", |s| s.cut_keepers_power(&s.a_keeper(), "rm -r kept")),
        on_keepers("keeper-old-disk", |s| s.age_keepers_disk()),
        on_keepers("keeper-damaged-disk", |s| {
            let damage = "find kept -type f -size +1M -exec dd if=/dev/urandom of={} bs=64K seek=1 count=4 conv=notrunc ';'";
            s.cut_keepers_power(&s.a_keeper(), damage)
        }),
        on_keepers("keeper-stalled-disk", |s| s.stall_keepers_disk()),
        on_keepers("pause-keeper", |s| s.pause_keepers(&s.a_keeper())),
        on_keepers("isolate-keeper", |s| s.cut_keeper(Way::Both)),
        on_keepers("mute-keeper", |s| s.cut_keeper(Way::Out)),
        on_all_keepers("all-keepers-power-cut", |s| s.cut_keepers_power(&s.every_keeper(), "")),
        on_all_keepers("pause-all-keepers", |s| s.pause_keepers(&s.every_keeper())),
        Fault {
            target: Servers,
            ..on_keepers("server-from-keepers", |s| s.cut_servers(1, Reach::Keepers, Way::Both))
        },
        on_directory(fault("refusing-store", Store, |s| s.refuse_writes())),
        Fault { target: Programs, ..on_mount("starve-programs", |s| s.starve_programs()) },
        on_mount("replace-mount", |s| s.replace_mounts()),
    ]
};

/// These take long and excuse next to nothing. They are caused only when they are named.
pub const EXTREMES: &[Fault] = &[
    fault("fragmented-file", Target::Client, |s| s.fragment_a_file()),
    on_mount("deep-rename", |s| s.rename_from_very_deep()),
    on_two_mounts("append-bursts", |s| s.append_in_bursts()),
    on_two_mounts("wait-for-dead-mount", |s| s.wait_for_a_dead_mount()),
    on_directory(fault("lose-directory", Target::Everything, |s| s.spoil_relic(false))),
    on_directory(fault("damage-directory", Target::Everything, |s| s.spoil_relic(true))),
    on_directory(fault("make-room", Target::Everything, |s| s.make_room())),
    Fault { target: Target::Everything, ..on_mount("unmount-expired", |s| s.unmount_expired()) },
    Fault {
        target: Target::Everything,
        ..on_mount("unmount-when-full", |s| s.unmount_when_full())
    },
    // Longer than a minute, after which clients once gave up on an upload.
    fault("long-stall", Target::Store, |s| s.stall_store(Duration::from_secs(75))),
];
