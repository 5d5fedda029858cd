//! The records and the decrypted datagrams that a peer sends to a session.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_network::session::{
    Datagrams, Feedback, ProbeReceipt, Record, Session, SessionOptions,
};
use kiravale_types::encoding::{decode, encode};

use crate::Target;

const OPTIONS: SessionOptions =
    SessionOptions { announces_every_chunk: true, ..SessionOptions::new(1 << 20) };

/// The input is a list of [`Step`].
pub struct SessionTarget;

#[derive(BorshSerialize, BorshDeserialize)]
enum Step {
    Record(Vec<u8>),
    Packet(u64, Vec<u8>),
    Tick,
    Send(u8),
}

impl Target for SessionTarget {
    fn build_seeds(&self) -> Vec<Vec<u8>> {
        let feedback = Feedback::default();
        let confirmation =
            Record::Status { feedback, probe: ProbeReceipt { attempt: 1, datagram_bytes: 0 } }
                .encode();
        let mut peer = Session::new(OPTIONS, Default::default());
        peer.handle_record(confirmation.clone()).unwrap();
        let mut steps = vec![Step::Record(confirmation), Step::Send(9), Step::Send(9), Step::Tick];
        for chunk_bytes in [1300, 10] {
            let mut datagrams = Datagrams::default();
            peer.send_chunk(vec![vec![7; chunk_bytes].into()], true, &mut datagrams);
            // The first shard is lost, so the session decodes.
            for [_, plaintext, _] in datagrams.iter_parts_mut().skip(1) {
                steps.push(Step::Packet(steps.len() as u64, plaintext.to_vec()));
            }
        }
        let chunk = Record::Chunk { sequence: 2, bytes: "chunk".into() };
        let records =
            [Record::Request { start: 0, end: 1 }, Record::Standby { is_standby: true }, chunk];
        steps.extend(records.map(|record| Step::Record(record.encode())));
        vec![encode(&steps)]
    }

    fn process_input(&mut self, input: &[u8]) -> bool {
        let Ok(steps) = decode::<Vec<Step>>(input) else { return false };
        let mut session = Session::new(OPTIONS, Default::default());
        steps.into_iter().try_for_each(|step| run_step(&mut session, step)).is_ok()
    }
}

fn run_step(session: &mut Session, step: Step) -> io::Result<()> {
    match step {
        Step::Record(bytes) => session.handle_record(bytes)?,
        Step::Packet(number, plaintext) => _ = session.handle_packet(number, &plaintext)?,
        Step::Tick => session.handle_tick()?,
        Step::Send(length) if session.has_capacity() => {
            session.send_chunk(
                vec![vec![0; usize::from(length) + 1].into()],
                false,
                &mut Datagrams::default(),
            );
        }
        Step::Send(_) => {}
    }
    while session.has_queued_parity() {
        session.apply_parity()?;
    }
    while let Some(chunk) = session.poll_chunk() {
        assert!(!chunk.into_bytes().is_empty());
    }
    while session.poll_record().is_some() || session.poll_datagrams().is_some() {}
    assert!(!session.has_output());
    Ok(())
}
