//! Printing that cannot fail and cannot steer a terminal, for the benchmarks and for all other commands.

/// Like `println!`, which would end the process if a reader such as `head` had gone, or a disk were full.
#[macro_export]
macro_rules! say {
    ($($words:tt)*) => {
        _ = std::io::Write::write_all(
            &mut std::io::stdout(),
            ($crate::print::lines(&format!($($words)*)) + "\n").as_bytes(),
        )
    };
}

/// The same, for standard error.
#[macro_export]
macro_rules! complain {
    ($($words:tt)*) => {
        _ = std::io::Write::write_all(
            &mut std::io::stderr(),
            ($crate::print::lines(&format!($($words)*)) + "\n").as_bytes(),
        )
    };
}

/// Escapes whatever could move a terminal's cursor, end a line, or reverse the text. All that a command prints for
/// people passes through here, since any user can choose the names in it.
pub fn line(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for letter in text.chars() {
        match letter.is_control()
            || matches!(letter, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
        {
            true => shown.extend(letter.escape_default()),
            false => shown.push(letter),
        }
    }
    shown
}

/// The same, for a text of several lines. A name in it should have passed through [`line`].
pub fn lines(text: &str) -> String {
    Vec::from_iter(text.split('\n').map(line)).join("\n")
}
