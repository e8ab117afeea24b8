//! Admits a link for blocks, for servers and gateways alike.

use baton_gateway::{Caller, Gateway, Usage};
use baton_net::greeting::Purpose;
use baton_net::{Connection, Error};
use baton_protocol::message::Rights;

use super::greeter::Place;
use crate::process::seats::{BLOCKS, Need, Seats};

/// Serves it until it ends, or its seat is wanted back.
pub async fn serve(
    (gateway, seats): (&Gateway, &Seats),
    (connection, rights, place): (Connection, Rights, Place),
    purpose: &Purpose,
) -> Result<(), Error> {
    let need = if *purpose == Purpose::Uploads { Need::Claims } else { Need::Working };
    let seat = seats.take_some(rights.credential, BLOCKS, need)?;
    drop(place);
    let usage = Usage::default();
    let given_back = seat.keep(|| match () {
        () if usage.is_storing() => Need::Claims,
        () if usage.is_idle() => Need::Idle,
        () => Need::Working,
    });
    gateway.serve_until(connection, Caller::from(rights), &usage, given_back).await
}
