//! Asks Linux which user of this machine is at the other end of a connection, as `ss` does.

use std::io;
use std::net::{IpAddr, SocketAddr};

use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};
use tokio::net::TcpStream;

// From sock_diag(7).
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const IPPROTO_TCP: u8 = 6;
const HEADER: usize = 16;
const REQUEST: usize = HEADER + 56;
const PORTS_AT: usize = HEADER + 4;
const USER_AT: usize = HEADER + 64;
const INODE_AT: usize = HEADER + 68;

/// `None` if no process of this machine has that end open.
pub fn user_behind(stream: &TcpStream) -> io::Result<Option<u32>> {
    let (theirs, ours) = (stream.peer_addr()?, stream.local_addr()?);
    let (kind, protocol) = (SocketType::DGRAM, Some(netlink::SOCK_DIAG));
    let kernel = net::socket_with(AddressFamily::NETLINK, kind, SocketFlags::CLOEXEC, protocol)?;
    net::send(&kernel, &question(theirs, ours), SendFlags::empty())?;
    let mut answer = [0; 512];
    net::recv(&kernel, &mut answer, RecvFlags::DONTWAIT)?;
    let word = |at: usize| u32::from_ne_bytes(*answer[at..].first_chunk().expect("it is inside"));
    if answer[4..6] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        return Err(io::Error::from_raw_os_error(word(HEADER).cast_signed().wrapping_neg()));
    }
    // Linux says that a closed socket is root's, and answers for one that is gone with a listener on its port.
    let is_open = word(INODE_AT) != 0 && answer[PORTS_AT..][..4] == ports(theirs, ours);
    Ok(is_open.then(|| word(USER_AT)))
}

fn ports(theirs: SocketAddr, ours: SocketAddr) -> Vec<u8> {
    [theirs, ours].map(|it| it.port().to_be_bytes()).concat()
}

/// An `nlmsghdr` and an `inet_diag_req_v2`, for one socket.
fn question(theirs: SocketAddr, ours: SocketAddr) -> Vec<u8> {
    let family = if ours.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let padded = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(ip) => ip.octets().into(),
    };
    let (unnumbered, any_state, any_interface, any_cookie) = ([0; 8], [255; 4], [0; 4], [255; 8]);
    let parts: [&[u8]; _] = [
        &(REQUEST as u32).to_ne_bytes(),
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &unnumbered,
        &[family.as_raw() as u8, IPPROTO_TCP, 0, 0],
        &any_state,
        &ports(theirs, ours),
        &padded(theirs),
        &padded(ours),
        &any_interface,
        &any_cookie,
    ];
    parts.concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_connection_is_its_makers_until_that_closes_it() {
        let listener = crate::listen("127.0.0.2:0").await.unwrap();
        let caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (called, _) = listener.accept().await.unwrap();
        assert_eq!(user_behind(&called).unwrap(), Some(rustix::process::geteuid().as_raw()));
        drop(caller);
        assert_eq!(user_behind(&called).unwrap(), None);
    }
}
