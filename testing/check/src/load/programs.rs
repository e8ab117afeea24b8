//! Real programs that check themselves. They carry on through every fault, and are killed at random.
//!
//! SQLite and the [counter](super::counter) keep records, each of which is the stamp of its commit, so
//! that the judge can look for every commit that was acknowledged. The tools check their own work.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, PipeReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use nix::fcntl::{FcntlArg, fcntl};

use super::actor::Actor;
use super::roles::any;
use super::tree::PROGRAMS_PATH;
use super::{Access, FileSystem, Options, counter};
use crate::history::{Call, Program, Reply, Stamp, Tool};

/// What their processes are called.
pub const PROGRAM_NAMES: [&str; 5] = ["sqlite3", "counter", "git", "tar", "rsync"];

pub const ROLES: [fn(&mut Actor); 7] = [
    |actor| work(actor, Program::Rollback, 10),
    |actor| work(actor, Program::Wal(actor.seat()), 100),
    |actor| work(actor, Program::Wal(actor.seat()), 4),
    come_and_go,
    |actor| count(actor, 0, 100),
    |actor| count(actor, 1, 4),
    use_tools,
];

const SCHEMA: &str = "create table records(stamp integer primary key, noise);
    create index by_noise on records(noise);
    create table total(records); insert into total values(0);";

/// Only `extra` syncs the directory after the journal's removal, which is the commit.
const SETTINGS: &str =
    ".timeout 1000\npragma synchronous = extra;\npragma wal_autocheckpoint = 40;";

const VERIFY: &str = "begin; \
    select * from pragma_integrity_check where integrity_check != 'ok'; \
    select 'a transaction is half there' from total where records != (select count(*) from records); \
    select stamp from records not indexed; commit;\n.print";

/// `$1` is a new directory, and `$2` an archive of the tree in `$3`.
const GIT: &str = "export GIT_CONFIG_GLOBAL=/dev/null GIT_CONFIG_NOSYSTEM=1
    git init -q --template= $1/repo; cp -r $3/. $1/repo; git -C $1/repo add .
    git -C $1/repo -c user.name=a -c user.email=a@a -c maintenance.auto=false commit -qm all
    git clone -q --template= $1/repo $1/clone; git -C $1/clone fsck --strict
    diff -rq -x .git $3 $1/clone";
const ARCHIVE: &str = "mkdir $1/unpacked; tar -C $1/unpacked -xf $2; tar -C $1/unpacked -df $2
    rsync -a $1/unpacked/ $1/copy; rsync -acni $3/ $1/copy | grep '^[>c*]' && exit 1
    diff -rq $3 $1/copy";

fn path(program: Program) -> String {
    match program {
        Program::Rollback => format!("{PROGRAMS_PATH}/shared/db"),
        Program::Wal(seat) => format!("{PROGRAMS_PATH}/{seat}/db"),
        Program::Counter(seat) => format!("{PROGRAMS_PATH}/{seat}/counter"),
    }
}

fn all(options: &Options) -> impl Iterator<Item = Program> + use<> {
    let own = (0..options.seats).flat_map(|seat| [Program::Wal(seat), Program::Counter(seat)]);
    own.chain([Program::Rollback])
}

/// The databases are made on the local disk and copied, since this client need not be a mount.
pub fn prepare(fs: &dyn FileSystem, options: &Options) -> io::Result<()> {
    let empty = |journal: &str| {
        let local = options.history.join(format!("{journal}.db"));
        let sql = format!("pragma journal_mode = {journal}; {SCHEMA}");
        let made = Command::new("sqlite3").arg(&local).arg(sql).output()?;
        assert!(made.status.success(), "sqlite3 cannot make a database: {made:?}");
        fs::read(&local).and_then(|bytes| fs::remove_file(local).map(|()| bytes))
    };
    fs::create_dir_all(&options.history)?;
    fs.mkdir(PROGRAMS_PATH)?;
    for dir in
        (0..options.seats).map(|seat| seat.to_string()).chain(["shared".into(), "tools".into()])
    {
        fs.mkdir(&format!("{PROGRAMS_PATH}/{dir}"))?;
    }
    for program in all(options) {
        let file = fs.open(&path(program), Access::Create)?;
        file.write(
            0,
            &match program {
                Program::Rollback => empty("delete")?,
                Program::Wal(_) => empty("wal")?,
                Program::Counter(_) => vec![0; counter::FILE_LEN],
            },
        )?;
        file.close()?;
    }
    Ok(())
}

/// Each process makes about `life` commits, and is then killed during the last.
fn work(actor: &mut Actor, program: Program, life: u32) {
    while may_begin(actor, program) && actor.pause(1000) {
        let mut alive = actor.did(Call::Start(program));
        while alive && actor.pause(1000) && !actor.one_in(life) {
            alive = actor.did(Call::Commit(program));
        }
        if alive {
            actor.call(Call::KilledCommit(program));
        }
        actor.call(Call::Verify(program));
    }
}

/// Each process that ends has the kernel write back the mapping that it shares with the others.
fn come_and_go(actor: &mut Actor) {
    let program = Program::Wal(actor.seat());
    while may_begin(actor, program) && actor.pause(500) {
        actor.call(Call::Verify(program));
    }
}

fn count(actor: &mut Actor, lane: usize, life: u32) {
    actor.processes.lane = lane;
    work(actor, Program::Counter(actor.seat()), life);
}

fn use_tools(actor: &mut Actor) {
    while actor.is_mount() && actor.pause(6000) {
        let tool = any(actor, [Tool::Git, Tool::Archive]);
        actor.call(Call::Run(tool));
    }
}

pub fn audit(actor: &mut Actor) {
    let Some(mount) = &actor.options().mount else { return };
    for program in all(actor.options()) {
        await_last_user(mount, program).expect("a quiet file system can be locked");
        actor.call(Call::Verify(program));
    }
}

fn may_begin(actor: &mut Actor, program: Program) -> bool {
    let Some(mount) = &actor.options().mount else { return false };
    while await_last_user(mount, program).is_err() && actor.pause(500) {}
    true
}

/// A write-ahead log is for one mount at a time. A mount that was killed still uses it, for all that
/// SQLite can tell, until its locks have gone with its lease.
fn await_last_user(mount: &Path, program: Program) -> io::Result<()> {
    let Program::Wal(_) = program else { return Ok(()) };
    static ALONE: std::sync::Mutex<Option<Program>> = std::sync::Mutex::new(None);
    let mut alone = ALONE.lock().expect("no panics");
    for suffix in ["", "-shm"].into_iter().filter(|_| *alone != Some(program)) {
        let file = match File::options().write(true).open(mount.join(path(program) + suffix)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            file => file?,
        };
        for kind in [libc::F_WRLCK, libc::F_UNLCK] {
            let all =
                libc::flock { l_type: kind as i16, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
            fcntl(&file, FcntlArg::F_OFD_SETLKW(&all))?;
        }
    }
    *alone = Some(program);
    Ok(())
}

/// As an operator would, this accepts whatever an expiry has cost a program's files.
fn acknowledge(options: &Options, database: &Path) -> io::Result<()> {
    for suffix in ["", "-journal", "-wal", "-shm"] {
        let file = format!("{}{suffix}", database.display());
        // It fails for a missing file or a dead mount. If a loss stays, SQLite complains.
        Command::new(&options.baton).args(["losses", &file, "--acknowledge"]).output()?;
    }
    Ok(())
}

/// A process that answers each request with any number of lines, and then an empty one.
struct Process {
    child: Child,
    answers: BufReader<PipeReader>,
}

impl Process {
    fn start(mut command: Command) -> io::Result<Process> {
        let (answers, output) = io::pipe()?;
        let child =
            command.stdin(Stdio::piped()).stdout(output.try_clone()?).stderr(output).spawn()?;
        Ok(Process { child, answers: BufReader::new(answers) })
    }

    fn sqlite(options: &Options, database: &Path) -> io::Result<Process> {
        acknowledge(options, database)?;
        let mut command = Command::new("sqlite3");
        command.args(["-batch", "-init", "/dev/null"]).arg(database);
        let mut process = Process::start(command)?;
        process.send(SETTINGS);
        Ok(process)
    }

    /// Asks for a commit, and leaves its answer unread. SQLite lingers in its transaction first, so
    /// that faults and other processes meet it there.
    fn begin_commit(&mut self, program: Program, stamp: Stamp) -> Result<(), Reply> {
        if let Program::Counter(_) = program {
            self.send(&stamp.0.to_string());
            return Ok(());
        }
        self.send(&format!(
            "begin immediate; insert into records values({}, randomblob(300)); \
             update records set noise = randomblob(300) where stamp % 97 = {}; \
             update total set records = records + 1;\n.print",
            stamp.0,
            stamp.serial() % 97
        ));
        self.answer()?;
        std::thread::sleep(Duration::from_millis(fastrand::u64(..200)));
        self.send("commit;\n.print");
        Ok(())
    }

    /// If the process has died, its answer says so.
    fn send(&mut self, request: &str) {
        if let Some(input) = &mut self.child.stdin {
            let _ = writeln!(input, "{request}");
        }
    }

    /// The lines of an answer that are numbers. Any other line is a complaint, as is the process's end.
    fn answer(&mut self) -> Result<Vec<u64>, Reply> {
        let (mut numbers, mut words) = (Vec::new(), Vec::new());
        loop {
            match (&mut self.answers).lines().next() {
                Some(Ok(line)) if line.is_empty() => break,
                Some(Ok(line)) => match line.parse() {
                    Ok(number) => numbers.push(number),
                    Err(_) => words.push(line),
                },
                _ => {
                    let _ = self.child.kill();
                    words.push(self.child.wait().expect("it is our child").to_string());
                    break;
                }
            }
        }
        words.truncate(4);
        // SQLite has two ways to say that it has waited long enough for another process's lock.
        let gave_up = |line: &str| line.contains("is locked") || line.contains("locking protocol");
        match words.join("; ") {
            text if text.is_empty() => Ok(numbers),
            text if text.contains(counter::WENT_BACK) => Err(Reply::Wrong(text)),
            _ if words.iter().all(|line| gave_up(line)) => Err(Reply::Taken),
            text => Err(Reply::Complaint(text)),
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// The processes of one thread.
#[derive(Default)]
pub struct Processes {
    lane: usize,
    current: Option<Process>,
}

impl Processes {
    pub fn perform(&mut self, options: &Options, stamp: Stamp, call: &Call) -> io::Result<Reply> {
        let mount = options.mount.as_ref().expect("programs need a mount");
        let done = |answer: Result<_, Reply>| answer.err().unwrap_or(Reply::Done);
        match *call {
            Call::Start(program) => {
                let file = mount.join(path(program));
                self.current = None;
                let (process, request) = if let Program::Counter(_) = program {
                    acknowledge(options, &file)?;
                    let mut command = Command::new(std::env::current_exe()?);
                    command.arg("count").arg(file).arg(self.lane.to_string());
                    (Process::start(command)?, "")
                } else {
                    (Process::sqlite(options, &file)?, "select records from total;\n.print")
                };
                let process = self.current.insert(process);
                process.send(request);
                Ok(done(process.answer()))
            }
            Call::Commit(program) => {
                let process = self.current.as_mut().expect("it was started");
                let reply =
                    done(process.begin_commit(program, stamp).and_then(|()| process.answer()));
                // As an operator would, we end it: an exclusive lock that it has lost would stop all programs.
                if reply != Reply::Done {
                    self.current = None;
                }
                Ok(reply)
            }
            Call::KilledCommit(program) => {
                let mut process = self.current.take().expect("it was started");
                if let Err(reply) = process.begin_commit(program, stamp) {
                    return Ok(reply);
                }
                std::thread::sleep(Duration::from_micros(1 << fastrand::u32(8..18)));
                process.child.kill()?;
                Ok(match done(process.answer()) {
                    Reply::Complaint(text) if text.starts_with("signal: 9") => Reply::Absent,
                    reply => reply,
                })
            }
            Call::Verify(program @ Program::Counter(_)) => {
                acknowledge(options, &mount.join(path(program)))?;
                Ok(Reply::Records(counter::records(&fs::read(mount.join(path(program)))?)))
            }
            Call::Verify(program) => {
                let mut process = Process::sqlite(options, &mount.join(path(program)))?;
                process.send(VERIFY);
                // It ends in good order, and so checkpoints the log if it is the last to have it open.
                drop(process.child.stdin.take());
                let answer = process.answer();
                process.child.wait()?;
                Ok(match answer {
                    // The first number is the answer to a setting.
                    Ok(numbers) => Reply::Records(numbers.into_iter().skip(1).map(Stamp).collect()),
                    Err(reply) => reply,
                })
            }
            Call::Run(tool) => {
                run(tool, &mount.join(format!("{PROGRAMS_PATH}/tools/{}", stamp.0)), options)
            }
            _ => unreachable!("{call:?} is not a program's"),
        }
    }
}

/// A small tree on the local disk, and an archive of it.
fn sources(options: &Options) -> io::Result<(PathBuf, PathBuf)> {
    let tree = std::path::absolute(options.history.join(format!("sources-{}", options.client)))?;
    let archive = tree.with_extension("tar");
    if !archive.exists() {
        for number in 0..12 {
            let dir = tree.join(format!("dir-{}", number % 3));
            fs::create_dir_all(&dir)?;
            let bytes = super::tree::frame_bytes(Stamp::new(options.client, number));
            fs::write(dir.join(number.to_string()), bytes)?;
        }
        std::os::unix::fs::symlink("dir-0/0", tree.join("link"))?;
        Command::new("tar").arg("-C").arg(&tree).arg("-cf").arg(&archive).arg(".").status()?;
    }
    Ok((archive, tree))
}

fn run(tool: Tool, dir: &Path, options: &Options) -> io::Result<Reply> {
    let (archive, tree) = sources(options)?;
    let script = format!("mkdir $1\n{}\nrm -r $1", if tool == Tool::Git { GIT } else { ARCHIVE });
    let ran =
        Command::new("sh").args(["-ec", &script, "sh"]).args([dir, &archive, &tree]).output()?;
    let said = String::from_utf8_lossy(&[ran.stderr, ran.stdout].concat()).into_owned();
    // The mounts' clocks are wrong on purpose, and `tar` warns of that.
    let said: Vec<_> =
        said.lines().filter(|line| !line.contains("in the future")).take(4).collect();
    Ok(if ran.status.success() { Reply::Done } else { Reply::Complaint(said.join("; ")) })
}
