//! Reading the small file that has a credential or a password.

use std::io::{self, Read};
use std::path::Path;

/// Far more than any credential takes.
const BYTES_MAX: u64 = 1 << 20;
/// A credential's text is longer, in any encoding.
const SHOWN_PATH_MAX: usize = 512;

pub fn read(path: &Path) -> io::Result<String> {
    let text = io::read_to_string(std::fs::File::open(path)?.take(BYTES_MAX + 1))?;
    match text.len() as u64 > BYTES_MAX {
        true => Err(io::Error::new(io::ErrorKind::FileTooLarge, "it is longer than 1 MiB")),
        false => Ok(text),
    }
}

/// For a message. Somebody may have given the secret itself in place of its path.
pub fn shown(path: &Path) -> String {
    let text = path.display().to_string();
    match text.len() > SHOWN_PATH_MAX || text.contains("-----") {
        true => "a text that is not the path of a file".into(),
        false => text,
    }
}
