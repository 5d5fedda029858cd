//! One lifetime of a validator: the real core, and a model of the threads around it.

mod core_thread;
mod download;
mod download_server;
mod ledger_thread;
mod socket;
mod transport;
mod verification;
mod vote_log;

use std::time::Duration;

use kiravale_consensus::{Action, Config, Event, Parameters, Record, RecoveredState};
use kiravale_types::ValidatorIndex;
use rand::RngExt;

use self::core_thread::CoreThread;
use self::download::Downloader;
use self::download_server::ChunkPacer;
pub(super) use self::download_server::{Query, Response};
use self::ledger_thread::{LedgerThread, LedgerWork};
use self::socket::Socket;
use self::transport::Transport;
use self::verification::{VerificationJob, VerificationPool};
use self::vote_log::VoteLog;
use super::api::{Api, ApiWork};
use super::coalition::Repetition;
use super::item::Item;
use super::links::{Frame, LinkId};
use super::processors::{ProcessId, Thread};
use super::stops::Stop;
use super::{Environment, Task};
use crate::Violation;

/// Of a colluder that fills the pipeline.
const EAGER_PACING_INTERVAL: Duration = Duration::from_millis(2);

pub(super) struct Process {
    pub(super) id: ProcessId,
    pub(super) core: CoreThread,
    pub(super) ledger: LedgerThread,
    pub(super) api: Api,
    pub(super) log: VoteLog,
    pub(super) verification: VerificationPool,
    transport: Transport,
    socket: Socket,
    downloader: Downloader,
    pacer: ChunkPacer,
    pub(super) stop: Option<Stop>,
}

/// What happens when a thread has spent the cost of an operation, or a timer ends.
pub(super) enum Work {
    StartRound,
    FinishRound(Vec<Action>),
    Send(Vec<Frame>),
    /// With its sender and the time of its arrival.
    Receive(ValidatorIndex, Frame, Duration),
    /// The transport thread has read what preceded this frame, which the socket has dropped.
    FindLoss(ValidatorIndex, Frame),
    RequestResend(ValidatorIndex),
    PollDownload,
    ReleaseChunks,
    /// It has only a cost.
    Idle,
    StartVerification,
    FinishVerification(usize, Vec<VerificationJob>),
    StartSync,
    FinishSync,
    Ledger(Box<LedgerWork>),
    Api(ApiWork),
    ReportConnection(Box<Event>),
    /// The remaining variants are those of a colluder.
    ReleaseInput(Box<Event>),
    ReleaseOutput(ValidatorIndex, Box<Item>),
    SendChain(Repetition),
    AdmitOwnRequests,
}

impl Process {
    /// Starts from a ledger at `height` and a vote log with `records`.
    pub(super) fn start(
        id: ProcessId,
        height: usize,
        records: Vec<Record>,
        env: &mut Environment,
    ) -> Self {
        let link_mbit_s = env.workload.topology.validator_mbit_s.map(|rate| rate.0 as u32);
        let (mut chain_state, head) = env.ledger.get_head(height);
        if chain_state.is_set_retired {
            chain_state = chain_state.enter_next_set().into();
        }
        let committee = &env.ledger.sets[chain_state.registry.get_set_number() as usize];
        let mut config = Config {
            committee: committee.clone(),
            own_index: id.validator,
            key: env.get_validator_key(committee, id.validator),
            lane_quota_bytes: kiravale_types::limits::DEFAULT_LANE_QUOTA_BYTES as usize,
            start_nonce: env.scheduler.rng.random(),
            parameters: Parameters {
                pin_bft_mode: env.settings.pin_bft_mode,
                uplink_mbit_s: env
                    .settings
                    .configured_mbit_s
                    .or(link_mbit_s.unwrap_or(u32::MAX).try_into().ok()),
                ..Parameters::default()
            },
        };
        if env.eager_proposers.contains(&id.validator) {
            config.parameters.min_pacing_interval = EAGER_PACING_INTERVAL;
            config.parameters.proposal_window = Parameters::ACCEPT_WINDOW;
        }
        let recovered = RecoveredState { chain_state, head, records: Some(records.clone()) };
        let mut process = Self {
            id,
            transport: Transport::new(config.committee.get_size()),
            socket: Socket::new(config.committee.get_size()),
            downloader: Downloader::new(&config.committee),
            pacer: ChunkPacer::default(),
            api: Api::new(id.validator, env),
            core: CoreThread::new(config, recovered, env.get_now()),
            ledger: LedgerThread::new(height),
            log: VoteLog::new(records),
            verification: VerificationPool::new(env.settings.cores.get().into()),
            stop: None,
        };
        process.schedule_round(env.get_now(), env);
        process
    }

    pub(super) fn finish_work(
        &mut self,
        work: Work,
        env: &mut Environment,
    ) -> Result<(), Violation> {
        match work {
            Work::StartRound => self.start_round(env),
            Work::FinishRound(actions) => self.finish_round(actions, env)?,
            Work::Send(frames) => {
                let uplink = LinkId { validator: self.id.validator, is_uplink: true };
                frames
                    .into_iter()
                    .for_each(|frame| env.links.enter_link(uplink, frame, &mut env.scheduler))
            }
            Work::Receive(peer, frame, arrived_at) => {
                self.core.input_backlog = self.core.input_backlog.max(env.get_now() - arrived_at);
                self.read_frame(peer, frame, env)
            }
            Work::FindLoss(peer, frame) => self.record_loss(peer, frame, env),
            Work::RequestResend(peer) => self.request_resend(peer, env),
            Work::PollDownload => self.handle_download_timer(env),
            Work::ReleaseChunks => self.release_chunks(env),
            Work::Idle => {}
            Work::StartVerification => self.handle_verification_timer(env),
            Work::FinishVerification(worker, jobs) => self.finish_verification(worker, jobs, env),
            Work::StartSync => self.start_sync(env),
            Work::FinishSync => self.finish_sync(env),
            Work::Ledger(work) => self.finish_ledger_work(*work, env),
            Work::Api(work) => self.finish_api_work(work, env),
            Work::ReleaseInput(event) => self.push_event(*event, env),
            Work::ReleaseOutput(peer, item) => {
                self.queue_item([peer], &item, env);
                self.flush_outbox(env);
            }
            Work::SendChain(repetition) => self.send_chain(repetition, env),
            Work::AdmitOwnRequests => self.admit_own_requests(env),
            Work::ReportConnection(event) => self.handle_connection(*event, env),
        }
        Ok(())
    }

    /// Returns whether it has connections. A long stop ends them.
    pub(super) fn is_connected(&self) -> bool {
        self.stop.as_ref().is_none_or(|stop| !stop.is_disconnected)
    }

    pub(super) fn push_work(
        &self,
        thread: Thread,
        cost: Duration,
        work: Work,
        env: &mut Environment,
    ) {
        env.processors.push_work(self.id, (thread, 0), cost, work, &mut env.scheduler);
    }

    pub(super) fn set_timer(&self, time: Duration, work: Work, env: &mut Environment) {
        env.scheduler.schedule_at(time, Task::Finish(self.id, work));
    }
}
