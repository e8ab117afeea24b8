//! A store that says no to a shard's log fails the calls that need it, and loses nothing.

use std::cell::RefCell;
use std::rc::Rc;

use baton_client::{Access, Error};
use baton_protocol::Kind;
use baton_protocol::message::{IN_FLIGHT_MAX, ToShard};
use baton_sim::nodes::name;
use baton_sim::world::{Refusing, Room, Rule, Traffic, ms, secs, sleep, within};
use futures::future::join_all;

use crate::stage::*;

async fn failure_of<T>(call: impl Future<Output = Result<T, Error>>) -> Error {
    within(secs(4), call).await.expect("the call is still waiting").err().expect("it succeeded")
}

#[test]
fn a_sync_fails_while_the_log_is_refused_and_later_succeeds_with_all_its_data() {
    tell(async |stage| {
        let (_writer, file) = stage.writer();
        file.write(0..1).await.and(file.sync().await).unwrap();
        let refusing = stage.cluster.make_store_refuse(Refusing::Writes);
        let stamp = file.write(0..1).await.unwrap();
        for _ in 0..2 {
            assert!(matches!(failure_of(file.sync()).await, Error::Store(_)));
        }
        let reader = stage.operator.open(stage.file, Access::Read);
        assert!(matches!(failure_of(reader.read(0..1)).await, Error::Store(_)));
        // By now the writer's hold is in doubt, so that even buffering would have to wait.
        sleep(2 * WRITE_LEASE).await;
        assert!(matches!(failure_of(file.write(1..2)).await, Error::Store(_)));
        refusing.heal();
        sleep(READ_LEASE).await;
        file.sync().await.unwrap();
        assert_eq!(reader.read(0..1).await.unwrap(), [stamp]);
    });
}

#[test]
fn changes_fail_for_good_unless_they_are_in_a_record_that_may_yet_be_stored() {
    tell(async |stage| {
        let client = stage.bystander().await;
        client.lookup(stage.shot, &name("file")).await.unwrap();
        let create = async |text: String| client.create(stage.shot, &name(&text), Kind::File).await;
        let sent = Rc::new(RefCell::new(Vec::new()));
        let (number, record) = (client.number, sent.clone());
        let recorder = Rule::watch(move |traffic| {
            if let Traffic::Up { client, message: message @ ToShard::Request(_), .. } = traffic
                && client == number
            {
                record.borrow_mut().push(message.clone());
            }
        });
        let full = stage.cluster.fill_store(Room::None);
        let unknown = Error::OutcomeUnknown { is_full: true };
        assert_eq!(failure_of(create("early".into())).await, unknown);
        let late = (0..2 * IN_FLIGHT_MAX).map(|it| failure_of(create(format!("late{it}"))));
        assert!(join_all(late).await.iter().all(|error| *error == Error::StoreFull));
        assert_eq!(failure_of(client.truncate(stage.file, 1)).await, Error::StoreFull);
        assert_eq!(client.stat(stage.file).await.unwrap().size, 4);
        full.heal();
        drop(recorder);
        sleep(ms(400)).await;
        // Not even a network that repeats every request can bring one of them back.
        sent.take().iter().for_each(|message| stage.cluster.inject(number, message));
        sleep(2 * READ_LEASE).await;
        assert_eq!(client.list(stage.shot).await.unwrap().len(), 2);
        assert_eq!(client.stat(stage.file).await.unwrap().size, 4);
    });
}

#[test]
fn reads_fail_while_everything_is_refused() {
    tell(async |stage| {
        let refusing = stage.cluster.make_store_refuse(Refusing::Everything);
        sleep(READ_LEASE).await;
        assert!(matches!(failure_of(stage.operator.stat(stage.file)).await, Error::Store(_)));
        refusing.heal();
    });
}

#[test]
fn a_store_that_is_only_silent_fails_nothing() {
    tell(async |stage| {
        let (_writer, file) = stage.writer();
        let stalled = stage.cluster.stall_store(2 * WRITE_LEASE);
        file.write(0..1).await.and(file.sync().await).unwrap();
        stalled.heal();
    });
}
