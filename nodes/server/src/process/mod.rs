//! A process's own threads, memory and address.

pub mod memory;
pub mod seats;

use tokio::runtime::{Builder, Handle, Runtime};

pub fn reachable(bound: std::net::SocketAddr) -> String {
    if bound.ip().is_unspecified() {
        format!("{}:{}", rustix::system::uname().nodename().to_string_lossy(), bound.port())
    } else {
        bound.to_string()
    }
}

pub fn resident_bytes() -> Option<u64> {
    let pages = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(pages.split(' ').nth(1)?.parse::<u64>().ok()? * rustix::param::page_size() as u64)
}

pub fn on_own_thread<F: Future<Output = ()>>(
    name: String,
    begin: impl FnOnce() -> F + Send + 'static,
) -> std::io::Result<()> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let thread = std::thread::Builder::new().name(name).spawn(move || {
        runtime.block_on(async { begin().await });
        // This joins its threads, so a write that hangs keeps this one too. glibc can crash at detaching them.
        drop(runtime);
    });
    thread.map(drop)
}

/// Threads for one kind of work, so that its queue holds up no other.
pub struct Pool(Option<Runtime>);

impl Pool {
    pub fn start(name: &str, threads: usize) -> std::io::Result<Pool> {
        let mut builder = Builder::new_multi_thread();
        Ok(Pool(Some(builder.worker_threads(threads).thread_name(name).enable_time().build()?)))
    }

    pub fn handle(&self) -> &Handle {
        self.0.as_ref().expect("it is taken only by the drop").handle()
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        // No task may wait for a runtime's end, and glibc can crash if its threads are detached as they end.
        let runtime = self.0.take();
        std::thread::scope(|it| _ = it.spawn(|| drop(runtime)));
    }
}
