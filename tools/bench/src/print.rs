//! Printing that cannot fail, for the benchmarks and for all other commands.

/// Like `println!`, which would end the process if a reader such as `head` had gone, or a disk were full.
#[macro_export]
macro_rules! say {
    ($($words:tt)*) => {
        _ = std::io::Write::write_all(&mut std::io::stdout(), (format!($($words)*) + "\n").as_bytes())
    };
}

/// The same, for standard error.
#[macro_export]
macro_rules! complain {
    ($($words:tt)*) => {
        _ = std::io::Write::write_all(&mut std::io::stderr(), (format!($($words)*) + "\n").as_bytes())
    };
}
