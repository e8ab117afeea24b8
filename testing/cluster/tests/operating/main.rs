//! What an operator asks of a running cluster: who is in the way, and how is it doing.

mod alerts;
mod metrics;
mod panels;

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use baton_test_stores::Disk;
use baton_testing::{Builder, Cluster, binary, command, eventually, refusal, syncfs};
use serde_json::Value;

/// Killed however the test ends.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
    }
}

impl Running {
    /// Returns once it has printed a line.
    fn until_it_speaks(mut command: Command) -> (Running, String) {
        let mut running = Running(command.stdout(Stdio::piped()).spawn().unwrap());
        let line = BufReader::new(running.0.stdout.take().unwrap()).lines().next();
        (running, line.unwrap().unwrap())
    }
}

fn shell(script: &str, file: &Path) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", script]).arg(file);
    shell
}

/// Runs `baton` on a terminal of its own.
fn on_a_terminal(cluster: &Cluster, arguments: &str) -> Command {
    let line = format!("stty cols 120 rows 40; {} {arguments}", binary().display());
    let mut script = Command::new("script");
    script.args(["--quiet", "--return", "--command", &line, "/dev/null"]);
    script.env("BATON_CLUSTER", cluster.dir()).env("TERM", "xterm").env("SHELL", "/bin/sh");
    script
}

/// The machine's own disk may be nearly full, which a cluster reports as a problem.
fn on(disk: &Disk) -> Builder {
    Cluster::builder().option("--store", disk.path().join("store").to_str().unwrap())
}

/// Every process serves metrics on a port of its own, and says which in its log.
fn watched(builder: Builder) -> Cluster {
    let builder = builder.env("BATON_METRICS_OPEN", "1");
    builder.env("BATON_METRICS", "127.0.0.1:0").env("BATON_LOG_FORMAT", "json").start()
}

fn metrics_address(cluster: &Cluster, process: &str) -> String {
    let log = cluster.log(process);
    let mut lines = log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let said = lines.rfind(|line| line["message"] == "serving /metrics and /health").unwrap();
    said["address"].as_str().unwrap().into()
}

fn get(cluster: &Cluster, process: &str, path: &str) -> (u16, String) {
    fetch(&format!("http://{}{path}", metrics_address(cluster, process)))
}

/// The status and the body.
fn fetch(url: &str) -> (u16, String) {
    let curl =
        Command::new("curl").args(["-s", "--noproxy", "*", "-w", "%{http_code}", url]).output();
    let mut body = String::from_utf8(curl.unwrap().stdout).unwrap();
    (body.split_off(body.len() - 3).parse().unwrap(), body)
}

fn metric(cluster: &Cluster, process: &str, name: &str) -> f64 {
    let (_, text) = get(cluster, process, "/metrics");
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    value.unwrap_or_else(|| panic!("no {name} in {text}")).parse().unwrap()
}

#[test]
fn caps_names_the_frozen_client_that_a_render_waits_for_and_evict_frees_it() {
    let cluster =
        Cluster::builder().leases(Duration::from_secs(2), Duration::from_secs(600)).start();
    let [ours, theirs] = [0, 1].map(|mount| cluster.mount(mount).join("frame"));
    let artist = "exec 3>$0; flock 3; echo draft >&3; echo ready; exec sleep 600";
    let _artist = Running::until_it_speaks(shell(artist, &ours));
    let caps = cluster.baton(&["caps", "/frame"]);
    assert!(caps.contains("Nobody is waiting") && caps.contains("exclusive flock"), "{caps}");

    cluster.pause("mount-0");
    let mut render = Running(shell("echo final >$0", &theirs).spawn().unwrap());
    // Asked through the frozen mount, which the command must not touch.
    let mut caps = Value::Null;
    eventually("the render waits", || {
        caps = cluster.json(&["caps", ours.to_str().unwrap()]);
        caps["verdict"].as_str().unwrap().contains("Waiting: mount-1")
    });
    let holder =
        caps["holders"].as_array().unwrap().iter().find(|it| it["name"] == "mount-0").unwrap();
    assert_eq!((&caps["path"], &holder["buffers"]), (&"/frame".into(), &true.into()));
    assert!(holder["write_lease_ms"].as_f64() > Some(400_000.0), "{holder}");
    let advice = format!("baton evict {}", holder["session"].as_str().unwrap());
    assert!(caps["verdict"].as_str().unwrap().contains(&advice), "{caps}");
    assert!(render.0.try_wait().unwrap().is_none());

    assert!(cluster.baton(&["clients"]).contains(holder["session"].as_str().unwrap()));
    assert!(
        refusal(cluster.command(&["evict", "mount-9"])).contains("no client is called mount-9")
    );
    cluster.baton(&["evict", "mount-0"]);
    assert!(render.0.wait().unwrap().success());
    cluster.resume("mount-0");
    assert_eq!(fs::read_to_string(&ours).unwrap(), "final\n");
}

/// A successor may change nothing at first, so it cannot end the hold at once.
#[test]
fn an_eviction_outlives_the_server_that_took_it() {
    let cluster =
        Cluster::builder().leases(Duration::from_secs(4), Duration::from_secs(600)).start();
    let [ours, theirs] = [0, 1].map(|mount| cluster.mount(mount).join("scene"));
    fs::write(&ours, "").unwrap();
    syncfs(&ours).unwrap();
    let artist = "exec 3>>$0; echo draft >&3; echo ready; while sleep 0.5; do echo more >&3; done";
    let _artist = Running::until_it_speaks(shell(artist, &ours));
    let caps = cluster.json(&["caps", "/scene"]);
    let holder = caps["holders"].as_array().unwrap().iter().find(|it| it["name"] == "mount-0");
    let session = holder.unwrap()["session"].as_str().unwrap();
    cluster.pause("mount-0");

    cluster.kill(&cluster.server_of("/"));
    let successor = cluster.server_of("/");
    cluster.baton(&["evict", session]);
    cluster.kill(&successor);
    let mut write = shell("timeout -s KILL 30 sh -c 'echo final >$0; sync $0' $0", &theirs);
    let has_written = write.status().unwrap().success();
    cluster.resume("mount-0");
    assert!(has_written);
}

#[test]
fn caps_names_the_process_whose_lock_another_waits_for() {
    let cluster = Cluster::builder().servers(1).start();
    let [ours, theirs] = [0, 1].map(|mount| cluster.mount(mount).join("scene"));
    fs::write(&ours, "").unwrap();
    let artist = "exec 3<$0; flock 3; echo ready; exec sleep 600";
    let artist = Running::until_it_speaks(shell(artist, &ours));
    let mut render = Running(shell("exec flock $0 true", &theirs).spawn().unwrap());
    let caps = || cluster.baton(&["caps", "/scene"]);
    eventually("the render waits", || caps().contains("Waiting: mount-1, for mount-0 to unlock"));
    assert!(caps().contains("exclusive flock by pid"));
    drop(artist);
    assert!(render.0.wait().unwrap().success());
    assert!(caps().contains("Nobody is waiting"));
}

#[test]
fn a_path_inside_a_mount_needs_no_cluster_option() {
    let cluster = Cluster::builder().mounts(1).start();
    let shot = cluster.mount(0).join("shows/the shot");
    fs::create_dir_all(&shot).unwrap();
    std::os::unix::fs::symlink("shows/the shot", cluster.mount(0).join("latest")).unwrap();
    let baton = |arguments: &[&str]| {
        let output = command(arguments).current_dir(&shot).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    baton(&["pin", ".", "--to", "server-2"]);
    assert_eq!(cluster.server_of("/shows/the shot"), "server-2");
    assert_eq!(cluster.server_of("baton:/latest"), "server-2");
    assert!(baton(&["where", ".."]).contains("server-0"));
    baton(&["unpin", shot.to_str().unwrap()]);
    assert_eq!(cluster.status().orders.pins, []);
}

#[test]
fn after_warm_a_mount_reads_a_shot_without_the_store() {
    let cluster = watched(Cluster::builder().servers(1));
    fs::create_dir_all(cluster.mount(0).join("shot/tex")).unwrap();
    let textures: Vec<_> = (0..20).map(|number| format!("shot/tex/{number}.tx")).collect();
    textures.iter().for_each(|it| fs::write(cluster.mount(0).join(it), vec![7; 1 << 20]).unwrap());
    syncfs(&cluster.mount(0)).unwrap();
    let fetched = || metric(&cluster, "mount-1", "baton_mount_blocks_fetched_total");

    let report = cluster.json(&["warm", "/shot"]);
    assert_eq!([&report["directories"], &report["files"], &report["bytes_read"]], [2, 20, 0]);
    assert_eq!(fetched(), 0.0);

    let warm = format!("warm {}", cluster.mount(1).join("shot").display());
    let screen = on_a_terminal(&cluster, &warm).output().unwrap().stdout;
    let screen = String::from_utf8_lossy(&screen);
    assert!(screen.contains("of 20.00 MiB") && screen.contains("has read 20.0 MiB"), "{screen}");
    let after_warming = fetched();
    textures.iter().for_each(|it| assert_eq!(fs::read(cluster.mount(1).join(it)).unwrap()[9], 7));
    assert!(after_warming >= 20.0 && fetched() == after_warming);
}

#[test]
fn servers_and_mounts_have_metrics_and_say_when_they_are_unwell() {
    let cluster = watched(Cluster::builder().servers(2));
    fs::create_dir(cluster.mount(0).join("shot")).unwrap();
    cluster.move_to("/shot", "server-1");
    let of_the_exporter = |name| metric(&cluster, "server-0", name);
    eventually("the move is counted", || {
        of_the_exporter("baton_server_move_pause_seconds_count") == 1.0
    });
    assert_eq!(of_the_exporter("baton_server_move_pause_seconds_bucket{le=\"+Inf\"}"), 1.0);
    assert!(of_the_exporter("baton_server_request_seconds_sum") > 0.0);
    assert!(of_the_exporter("baton_server_append_seconds_count") > 0.0);
    eventually("so is the mkdir", || {
        of_the_exporter("baton_shard_changes_total{shard=\"0\"}") >= 1.0
    });
    assert!(metric(&cluster, "mount-0", "baton_mount_wait_seconds_count") >= 1.0);
    let of_fuse = |figure: &str, operation: &str| {
        let name = format!("baton_mount_fuse_{figure}_total{{operation=\"{operation}\"}}");
        metric(&cluster, "mount-0", &name)
    };
    assert!(of_fuse("requests", "mkdir") >= 1.0 && of_fuse("seconds", "mkdir") > 0.0);
    assert_eq!([of_fuse("requests", "symlink"), of_fuse("seconds", "symlink")], [0.0; 2]);
    let (_, scrape) = get(&cluster, "server-0", "/metrics");
    assert!(scrape.contains("# TYPE baton_server_requests_total counter\n"), "{scrape}");
    let health = |process| get(&cluster, process, "/health");
    eventually("all is well", || {
        ["server-0", "server-1", "mount-0"].map(|it| health(it).0) == [200; 3]
    });

    // A file where the directory of the logs' indexes was fails every drain.
    let (logs, aside) = (cluster.dir().join("store/index"), cluster.dir().join("aside"));
    cluster.pause("server-0");
    cluster.pause("server-1");
    assert_eq!(health("mount-0"), (503, "the root's server does not answer\n".into()));
    fs::rename(&logs, &aside).unwrap();
    fs::write(&logs, "").unwrap();
    cluster.resume("server-0");
    cluster.resume("server-1");
    eventually("the server says so", || health("server-0").0 == 503);
}

#[test]
fn a_server_that_waits_for_its_store_answers_for_its_health() {
    let cluster = watched(Cluster::builder().servers(1));
    let silent_store = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", silent_store.local_addr().unwrap());
    let log = fs::File::create(cluster.dir().join("log/late.log")).unwrap();
    let mut server =
        cluster.command(&["server", "s3://films", "--name", "late", "--listen", "127.0.0.1:0"]);
    server.envs([("BATON_METRICS", "127.0.0.1:0"), ("BATON_LOG_FORMAT", "json")]);
    server.envs([("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")]);
    server.envs([("AWS_ENDPOINT", &endpoint[..]), ("AWS_ALLOW_HTTP", "true")]);
    let _server = Running(server.stderr(log).spawn().unwrap());
    eventually("it listens", || cluster.log("late").contains("/health"));
    let (code, why) = get(&cluster, "late", "/health");
    assert!(code == 503 && why.contains("waiting for the store"), "{code} {why}");
}

#[test]
fn a_problem_shows_in_the_log_the_status_the_health_and_the_metrics() {
    let disk = Disk::new(256);
    let cluster = watched(on(&disk).servers(1));
    let problems = || metric(&cluster, "server-0", "baton_problems{kind=\"lost_writes\"}");
    assert_eq!(problems(), 0.0);
    // The file is open in a child. If it were open in this process, every command that another test
    // starts would have to close its copy, and would wait for the frozen mount.
    let writer = "exec 3>$0; printf unsynced >&3; echo ready; exec sleep 600";
    let _writer = Running::until_it_speaks(shell(writer, &cluster.mount(0).join("frame")));
    cluster.pause("mount-0");
    fs::write(cluster.mount(1).join("frame"), "the successor's").unwrap();
    cluster.resume("mount-0");

    eventually("it is counted", || problems() == 1.0);
    let problem = &cluster.json(&["status"])["problems"][0];
    assert_eq!(
        (&problem["kind"], &problem["servers"][0]),
        (&"lost_writes".into(), &"server-0".into())
    );
    let (code, health) = get(&cluster, "server-0", "/health");
    assert_eq!(code, 200, "a warning is no reason to restart anything");
    for text in [health, cluster.baton(&["status"]), cluster.log("server-0")] {
        assert!(text.contains("lost writes") && text.contains("Run their tasks again"), "{text}");
    }
}

/// A busy directory with a hostile name, a move of it, a slow client, and a dead server.
fn eventful(disk: &Disk) -> (Cluster, Running) {
    let cluster = on(disk).leases(Duration::from_secs(2), Duration::from_secs(20)).start();
    let shot = "/<img src=x>";
    let local = |mount| cluster.mount(mount).join(&shot[1..]);
    fs::create_dir(local(0)).unwrap();
    cluster.baton(&["pin", shot, "--to", "server-1"]);
    let slow = || cluster.json(&["clients"])["clients"][0].clone();
    eventually("a writer has waited for a frozen reader", || {
        fs::write(local(0).join("scene"), "take 1").unwrap();
        syncfs(&local(0)).unwrap();
        fs::read(local(1).join("scene")).unwrap();
        cluster.pause("mount-1");
        fs::write(local(0).join("scene"), "take 2").unwrap();
        cluster.resume("mount-1");
        slow()["slow_revocations"] != 0
    });
    assert_eq!(slow()["name"], "mount-1");
    cluster.kill("server-2");
    let load = "while sleep 0.02; do echo line >>\"$0/render.log\" || exit; done";
    let load = Running(shell(load, &local(0)).stderr(Stdio::null()).spawn().unwrap());
    (cluster, load)
}

#[test]
fn top_shows_what_is_going_on_and_quits_on_q() {
    let disk = Disk::new(256);
    let (cluster, _load) = eventful(&disk);
    let snapshot = cluster.json(&["top"]);
    assert_eq!(snapshot["servers"][2]["state"], "down");
    assert_eq!(snapshot["slow_clients"][0]["name"], "mount-1");
    assert!(refusal(cluster.command(&["top"])).contains("--json"));

    let screen = cluster.dir().join("screen");
    let mut top = on_a_terminal(&cluster, "top");
    top.stdin(Stdio::piped()).stdout(fs::File::create(&screen).unwrap());
    let mut top = Running(top.spawn().unwrap());
    eventually("top has drawn it all", || {
        let drawn = String::from_utf8_lossy(&fs::read(&screen).unwrap()).into_owned();
        ["server-1", "(pinned)", "src=x>", "down", "mount-1"].iter().all(|it| drawn.contains(it))
    });
    top.0.stdin.as_mut().unwrap().write_all(b"q").unwrap();
    assert!(top.0.wait().unwrap().success());
}

#[test]
fn the_web_page_shows_it_too_in_a_real_browser() {
    let disk = Disk::new(256);
    let (cluster, _load) = eventful(&disk);
    let (_web, url) = Running::until_it_speaks(cluster.command(&["web", "--listen=127.0.0.1:0"]));
    let expected = [
        ("verdict", "server-2: down"),
        ("figures", "2 of 3"),
        ("servers", "standing in for server-2"),
        ("hot", "&gt;</bdi>"),
        ("hot", "server-1 (pinned)"),
        ("moves", ">/&lt;img src=x&gt;</bdi>"),
        ("slow", "mount-1"),
        ("load", "<polygon"),
        ("latency", " d=\"M"),
    ];
    eventually_shows(&cluster, &url, &expected);
}

/// Each of `expected` is the id of an element, and some of its markup.
fn eventually_shows(cluster: &Cluster, url: &str, expected: &[(&str, &str)]) {
    let page = || {
        let mut chromium = Command::new("timeout");
        chromium.args(["60", "chromium", "--headless", "--no-sandbox", "--disable-gpu"]);
        chromium.args(["--no-proxy-server", "--virtual-time-budget=500", "--dump-dom", url]);
        chromium.args(["--disable-background-networking", "--disable-component-update"]);
        chromium.arg(format!("--user-data-dir={}", cluster.dir().join("chromium").display()));
        String::from_utf8(chromium.output().unwrap().stdout).unwrap()
    };
    eventually("the page shows it all", || {
        let page = page();
        assert!(!page.contains("<img src=\"x\""), "a directory's name became markup");
        let missing = expected.iter().find(|(id, text)| {
            let part = page.split(" id=\"").find(|part| part.starts_with(&format!("{id}\"")));
            part.is_none_or(|part| !part.contains(text))
        });
        missing.inspect(|missing| println!("not yet: {missing:?}")).is_none()
    });
}

#[test]
fn the_web_page_answers_only_to_its_own_names_and_can_want_a_password() {
    let cluster = Cluster::builder().servers(1).mounts(0).start();
    let file = cluster.dir().join("password");
    std::fs::write(&file, "\u{feff}open: sesame \r\n").unwrap();
    let mut web = cluster.command(&["web", "--listen=localhost:0", "--host=farm.example"]);
    web.arg("--password-file").arg(file);
    let (_web, url) = Running::until_it_speaks(web);
    for (host, login, expected) in [
        ("evil.example:7480", "ops:open: sesame", "421"),
        ("localhost.evil.example", "ops:open: sesame", "421"),
        ("FARM.example:7480", "ops:open: sesame", "200"),
        ("[::1]:7480", ":open: sesame", "200"),
        ("localhost", "ops:open", "401"),
        ("127.0.0.1", "ops:", "401"),
    ] {
        let mut curl = Command::new("curl");
        curl.args(["-s", "--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code}", "-u", login]);
        curl.args(["-H", &format!("Host: {host}"), &format!("{}snapshot.json", url.trim())]);
        assert_eq!(curl.output().unwrap().stdout, expected.as_bytes(), "{host} {login}");
    }
}

#[test]
fn metrics_are_shut_or_want_a_password_that_is_slow_to_guess() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "sesame\n").unwrap();
    let builder = || {
        let builder = Cluster::builder().servers(1).mounts(0).env("BATON_LOG_FORMAT", "json");
        builder.env("BATON_METRICS", "127.0.0.1:0")
    };
    assert_eq!(get(&builder().start(), "server-0", "/metrics").0, 403);

    let cluster =
        builder().env("BATON_METRICS_PASSWORD_FILE", file.path().to_str().unwrap()).start();
    let mut web = cluster.command(&["web", "--listen=127.0.0.1:0", "--password-file"]);
    web.arg(file.path());
    let (_web, page) = Running::until_it_speaks(web);
    for url in [&format!("http://{}/metrics", metrics_address(&cluster, "server-0")), page.trim()] {
        let with = |password| fetch(&url.replace("://", &format!("://ops:{password}@"))).0;
        let began = std::time::Instant::now();
        assert_eq!([fetch(url).0, with("a"), with("b"), with("sesame")], [401, 401, 401, 200]);
        assert!(began.elapsed().as_secs() >= 2, "{url} has answered the guesses at once");
    }
}

#[test]
fn a_gateway_shows_in_the_status_and_has_metrics_and_health() {
    let cluster = Cluster::builder().servers(1).gateways(1).env("BATON_LOG_FORMAT", "json");
    let cluster = watched(cluster);
    std::fs::write(cluster.mount(0).join("plate"), vec![7; 100_000]).unwrap();
    std::fs::read(cluster.mount(1).join("plate")).unwrap();
    assert_eq!(get(&cluster, "gateway-0", "/health"), (200, "ok\n".into()));
    assert_eq!(metric(&cluster, "gateway-0", "baton_gateway_writes_total"), 1.0);
    assert!(metric(&cluster, "gateway-0", "baton_gateway_read_bytes_total") >= 100_000.0);

    let row = || {
        cluster.baton(&["status"]).lines().find(|it| it.starts_with("gateway-0")).map(String::from)
    };
    assert!(row().unwrap().trim().ends_with(" up"));
    cluster.kill("gateway-0");
    assert!(row().unwrap().trim().ends_with(" DOWN"));
    let store = cluster.dir().join("store");
    cluster.baton(&["gateway", store.to_str().unwrap(), "--forget", "gateway-0"]);
    eventually("it is off the list", || row().is_none());
}
