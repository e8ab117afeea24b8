//! What requests may ask of a [striped directory](baton_protocol::stripes), and when its stripes should part.

use baton_protocol::bulk::Wanted;
use baton_protocol::snapshot::PastRead;
use baton_protocol::{Error, Op};

use super::Handler;
use crate::interface::Event;
use crate::waiting::Admitted;

impl Handler<'_> {
    /// A client of a wire before 20 would take a striped directory for an empty one.
    pub(super) fn knows_stripes(&self, admitted: &Admitted) -> bool {
        self.clients.seekers.contains(admitted.session)
    }

    /// Refuses whatever would take a part of a directory for the whole. A change of names is refused by its steps.
    pub(super) fn check_stripes(&self, admitted: &Admitted) -> Result<(), Error> {
        let (op, id) = (&admitted.request.op, admitted.request.op.target());
        if !id.unstriped().is_striped() {
            return Ok(());
        }
        // Not `Invalid`, which `rm -f` takes for a file that is gone already.
        if !self.knows_stripes(admitted) {
            return Err(Error::NoAccess);
        }
        let is_sound = match op {
            Op::Lookup { name, .. } | Op::At { read: PastRead::Lookup(name), .. } => {
                id.is_place_for(name)
            }
            Op::Scan { wanted: Wanted::Named(names), .. } => {
                names.iter().all(|name| id.is_place_for(name))
            }
            Op::ReadDir { .. } | Op::Scan { .. } | Op::At { read: PastRead::Names { .. }, .. } => {
                id.is_stripe()
            }
            Op::SetAttr { .. } => id.is_striped(),
            _ => true,
        };
        if is_sound { Ok(()) } else { Err(Error::Invalid) }
    }

    /// Stripes stay with their directory, where they cost least, until several clients are filling one.
    pub(super) fn report_a_crowd(&mut self, op: &Op) {
        if let Op::Create { dir: stripe, .. } = *op
            && stripe.is_stripe()
            && self.cx.owns(stripe.unstriped())
            && self.clients.caps.is_busy(stripe, self.cx.now())
        {
            let dir = stripe.unstriped();
            let stripes = dir.stripes().filter(|it| self.cx.owns(*it)).collect();
            self.cx.io.report(Event::Crowded { dir, stripes });
        }
    }
}
