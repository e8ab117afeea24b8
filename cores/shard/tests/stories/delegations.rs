//! No delegation is granted. One that a shard finds in its store allows nothing, and holds nobody up for good.

use baton_protocol::store::Version;
use baton_protocol::*;

use crate::stage::*;

const HONEST: Client = Client(1);
const OTHER: Client = Client(2);

/// Starts on a store whose shard died with three delegations in its log. Under that of `old`, [`HONEST`] could remove
/// the file `take`. Each line of `delegations.txt` is a key, and its object in hex.
fn inherit() -> Stage {
    let mut stage = Stage::default();
    for (key, hex) in include_str!("delegations.txt").lines().filter_map(|it| it.split_once(' ')) {
        let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
        let body = (0..hex.len()).step_by(2).map(byte).collect();
        stage.store.insert(key.into(), (body, Version("inherited".into())));
    }
    [0, 1].into_iter().for_each(|it| _ = stage.start(ShardId(it)));
    stage.pass(2 * LEASES.read);
    stage
}

fn entry_of(stage: &mut Stage, client: Client, dir: Id, called: &str) -> Entry {
    let listed = stage.call(client, A, Op::ReadDir { dir, after: NameHash(3) }).outcome;
    let Ok(Outcome::Names { names, .. }) = listed else { panic!("{listed:?}") };
    names.into_iter().find(|(it, _)| *it == name(called)).unwrap().1
}

#[test]
fn neither_a_new_directory_nor_an_old_one_is_delegated() {
    let mut stage = Stage::new();
    let reply = stage.call(HONEST, A, create(Id::ROOT, "job", Kind::Directory, true));
    let Ok(Outcome::Created { entry, grant: None }) = reply.outcome else { panic!("{reply:?}") };
    let ask = Op::Acquire { id: entry.id, token: None, write_to: Some(0), to_keep: false };
    assert_eq!(stage.call(HONEST, A, ask).outcome, Err(Error::Raced));
}

#[test]
fn an_inherited_delegation_allows_nothing_and_ends_with_its_hold() {
    let (mut stage, token) = (inherit(), Token(1_000_002));
    let dir = entry_of(&mut stage, HONEST, Id::ROOT, "old").id;
    let entry = entry_of(&mut stage, HONEST, dir, "take");
    let rules = inode_in(&stage.call(HONEST, A, Op::GetAttr { id: dir, whole: false })).0.rules();
    let grounds = Some(Grounds { rules, owner: None, made: Some((token, Timestamp(1))) });
    let unlink = Op::Unlink { dir, name: name("take"), entry, grounds };
    assert_eq!(stage.call(HONEST, A, unlink).outcome, Err(Error::Invalid));
    stage.pass(2 * LEASES.write);
    stage.call(OTHER, A, create(dir, "new", Kind::File, false)).outcome.unwrap();
    assert_eq!(stage.names(A, dir).len(), 2);
    let renewed = stage.call(HONEST, A, Op::RenewHold { id: dir, token });
    assert_eq!(renewed.outcome, Err(Error::Expired));
}
