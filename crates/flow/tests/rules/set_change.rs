//! What a client keeps at a change of the validator set.

use std::collections::BTreeMap;
use std::time::Duration;

use kiravale_flow::{Action, ClientMessage, Reply, Submitter, SubmitterConfig};
use kiravale_types::{Timestamp, ValidatorIndex};

use crate::model::{Request, create_submitter};

const OLD_HOME: ValidatorIndex = ValidatorIndex(2);
const NEW_HOME: ValidatorIndex = ValidatorIndex(1);

/// Sends one request, changes the set, and returns the submitter with the request's tag.
fn change_set(new_indexes: BTreeMap<ValidatorIndex, ValidatorIndex>) -> (Submitter<Request>, u64) {
    let mut submitter = create_submitter(OLD_HOME.0, 5, 0);
    submitter.push_request(Request { index: 0, byte_count: 700 });
    let [_, Action::Send(OLD_HOME, ClientMessage::Request { tag })] =
        poll_actions(&mut submitter)[..]
    else {
        panic!("expected an upload to the home validator")
    };
    let response_timeout = Duration::from_secs(1);
    let config = SubmitterConfig { home: NEW_HOME, validator_count: 4, response_timeout, seed: 0 };
    submitter.handle_set_change(config, &new_indexes);
    (submitter, tag)
}

fn poll_actions(submitter: &mut Submitter<Request>) -> Vec<Action> {
    submitter.poll_actions(Duration::ZERO, Timestamp(0))
}

#[test]
fn request_at_a_continuing_key_is_answered_without_a_resend() {
    let (mut submitter, tag) = change_set([(OLD_HOME, NEW_HOME)].into());
    assert_eq!(poll_actions(&mut submitter), []);
    assert!(submitter.handle_reply(NEW_HOME, tag, Reply::Recorded, Duration::ZERO).is_some());
}

#[test]
fn kept_request_is_resent_when_its_stream_fails() {
    let (mut submitter, _) = change_set([(OLD_HOME, NEW_HOME)].into());
    submitter.handle_failure(NEW_HOME, Duration::ZERO);
    let actions = poll_actions(&mut submitter);
    assert!(
        matches!(actions[..], [.., Action::Send(_, ClientMessage::Request { .. })]),
        "{actions:?}"
    );
}

#[test]
fn request_at_a_retired_key_is_resent_to_the_home_validator() {
    let actions = poll_actions(&mut change_set(BTreeMap::new()).0);
    let is_resent = matches!(
        actions[..],
        [Action::OpenStream(NEW_HOME), Action::Send(NEW_HOME, ClientMessage::Request { .. })]
    );
    assert!(is_resent, "{actions:?}");
}
