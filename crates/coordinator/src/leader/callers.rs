//! The clients and workers that are talking to the core: their way in, and their answers' way out.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use postcard::experimental::serialized_size;
use regrow_core::{Command, Event, Report, Request, RequestId, SessionId, TokenId};
use regrow_proto::control::{Answer, Commands, Reports};
use tokio::sync::{mpsc, mpsc::error::SendTimeoutError, oneshot};
use tonic::{Status, Streaming};

use super::cover::Cover;

const QUEUED_INPUTS_MAX: usize = 4096;
/// How long a call may wait for room in the queue.
const QUEUE_DEADLINE: Duration = Duration::from_secs(10);
/// Calls that the core has taken and not yet answered. Most are long polls.
const OPEN_CALLS_MAX: usize = 100_000;
/// A worker that leaves this many messages unread loses its session.
const UNREAD_MESSAGES_MAX: usize = 4096;
/// A message takes no more commands once it is this large. The task of a wide gather is megabytes.
const MESSAGE_BYTES: usize = 1 << 20;

/// The way to one core. Clones share it.
#[derive(Clone)]
pub(crate) struct Inbox {
    inputs: mpsc::Sender<Input>,
    /// Heartbeats wait here for the core's next tick. Waking it for each, and a connection's thread
    /// for each answer, was most of what a large cluster cost the leader.
    heartbeats: Arc<Mutex<Vec<Input>>>,
    sessions_opened: Arc<AtomicU64>,
    pub(super) cover: Cover,
}

/// A status means that the core was not asked.
type Reply = oneshot::Sender<Result<Answer, Status>>;

pub(super) enum Input {
    Call(Option<TokenId>, Box<Request>, Reply),
    Opened(SessionId, Session),
    Reports(SessionId, Reports),
    Ended(SessionId),
}

/// A worker's session. Dropping it ends both of its streams.
pub(super) struct Session {
    messages: mpsc::Sender<Result<Commands, Status>>,
    unsent: Commands,
    is_welcomed: bool,
    /// Until its welcome has been sent.
    cover: Option<Cover>,
    _stop_reading: oneshot::Sender<()>,
}

impl Inbox {
    pub(super) fn new() -> (Self, mpsc::Receiver<Input>) {
        let (inputs, queue) = mpsc::channel(QUEUED_INPUTS_MAX);
        let (heartbeats, sessions_opened, cover) = Default::default();
        (Self { inputs, heartbeats, sessions_opened, cover }, queue)
    }

    /// The core's answer, or none if this coordinator stopped leading first.
    pub(crate) async fn call(
        &self,
        holder: Option<TokenId>,
        request: Request,
    ) -> Option<Result<Answer, Status>> {
        let (reply, answer) = oneshot::channel();
        let call = Input::Call(holder, Box::new(request), reply);
        match self.inputs.send_timeout(call, QUEUE_DEADLINE).await {
            Ok(()) => answer.await.ok(),
            Err(SendTimeoutError::Timeout(_)) => Some(Err(overloaded())),
            Err(SendTimeoutError::Closed(_)) => None,
        }
    }

    async fn pass_on(
        &self,
        input: Input,
        may_wait: bool,
    ) -> Result<(), mpsc::error::SendError<Input>> {
        if may_wait {
            let mut heartbeats = self.heartbeats.lock();
            if heartbeats.len() < QUEUED_INPUTS_MAX {
                heartbeats.push(input);
                return Ok(());
            }
        }
        self.inputs.send(input).await
    }

    pub(super) fn take_heartbeats(&self) -> Vec<Input> {
        self.cover.stand_down();
        std::mem::take(&mut self.heartbeats.lock())
    }

    /// Passes a worker's reports to the core, and gives the commands for it.
    pub(crate) fn open_session(
        self,
        mut reports: Streaming<Reports>,
    ) -> mpsc::Receiver<Result<Commands, Status>> {
        let id = SessionId(self.sessions_opened.fetch_add(1, Ordering::Relaxed));
        let (messages, commands) = mpsc::channel(UNREAD_MESSAGES_MAX);
        let (_stop_reading, stopped) = oneshot::channel();
        let (unsent, cover) = (Vec::new(), Some(self.cover.clone()));
        let session = Session { messages, unsent, is_welcomed: false, cover, _stop_reading };
        tokio::spawn(async move {
            let read = async {
                self.inputs.send(Input::Opened(id, session)).await?;
                let mut has_sent_heartbeat = false;
                while let Ok(Some(reports)) = reports.message().await {
                    let is_heartbeat = matches!(reports[..], [Report::Alive { .. }]);
                    // The first keeps its place, or it might overtake the hello.
                    let may_wait = is_heartbeat && std::mem::replace(&mut has_sent_heartbeat, true);
                    self.pass_on(Input::Reports(id, reports), may_wait).await?;
                }
                self.inputs.send(Input::Ended(id)).await
            };
            tokio::select! {
                _ = read => {}
                _ = stopped => {}
            }
        });
        commands
    }
}

/// Not an answer, which would say that the change was not made: an earlier try may have made it.
fn overloaded() -> Status {
    Status::resource_exhausted("the leader is overloaded; try again")
}

/// Everyone who is waiting to hear from the core.
#[derive(Default)]
pub(super) struct Callers {
    calls: HashMap<RequestId, Reply>,
    calls_taken: u64,
    sessions: HashMap<SessionId, Session>,
    /// The sessions that have unsent commands.
    pending: Vec<SessionId>,
    /// Sessions ended here, which the core has yet to hear of.
    ended: Vec<SessionId>,
}

impl Callers {
    /// Turns an input into events for the core.
    pub(super) fn take(&mut self, input: Input, mut handle: impl FnMut(Event)) {
        match input {
            Input::Call(.., reply) if self.calls.len() >= OPEN_CALLS_MAX => {
                _ = reply.send(Err(overloaded()));
            }
            Input::Call(holder, request, reply) => {
                self.calls_taken += 1;
                let id = RequestId(self.calls_taken);
                self.calls.insert(id, reply);
                handle(match holder {
                    None => Event::Request(id, request),
                    Some(holder) => Event::ScopedRequest(id, holder, request),
                });
            }
            Input::Opened(id, session) => _ = self.sessions.insert(id, session),
            Input::Reports(id, reports) => {
                if self.sessions.contains_key(&id) {
                    reports.into_iter().for_each(|report| handle(Event::Report(id, report)));
                }
            }
            Input::Ended(id) => {
                if self.sessions.remove(&id).is_some() {
                    handle(Event::SessionEnded(id));
                }
            }
        }
    }

    pub(super) fn reply(&mut self, request: RequestId, answer: Answer) {
        if let Some(reply) = self.calls.remove(&request) {
            _ = reply.send(Ok(answer));
        }
    }

    pub(super) fn is_welcomed(&self, id: SessionId) -> bool {
        self.sessions.get(&id).is_some_and(|session| session.is_welcomed)
    }

    /// Queues a command for [`Callers::send_commands`].
    pub(super) fn command(&mut self, id: SessionId, command: Command) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        if session.unsent.is_empty() {
            self.pending.push(id);
        }
        session.is_welcomed |= matches!(command, Command::Welcome { .. });
        session.unsent.push(command);
    }

    /// Ends a session, after the commands already given for it.
    pub(super) fn end(&mut self, id: SessionId) {
        if let Some(mut session) = self.sessions.remove(&id) {
            _ = session.send();
            self.ended.push(id);
        }
    }

    /// Sends each session's commands together. Gives the sessions that have ended since last time.
    pub(super) fn send_commands(&mut self) -> Vec<SessionId> {
        for id in self.pending.drain(..) {
            if self.sessions.get_mut(&id).is_some_and(|session| session.send().is_none()) {
                self.sessions.remove(&id);
                self.ended.push(id);
            }
        }
        std::mem::take(&mut self.ended)
    }

    /// Fails every call and ends every session. Gives the sessions.
    pub(super) fn turn_away(&mut self, why: &Status) -> Vec<SessionId> {
        self.calls.clear();
        let end = |(id, session): (SessionId, Session)| {
            _ = session.messages.try_send(Err(why.clone()));
            id
        };
        self.sessions.drain().map(end).collect()
    }
}

impl Session {
    /// None if the worker is gone or does not read.
    fn send(&mut self) -> Option<()> {
        let (mut message, mut bytes) = (Vec::new(), 0);
        let mut unsent = self.unsent.drain(..).peekable();
        while let Some(command) = unsent.next() {
            let is_last = unsent.peek().is_none();
            bytes += if is_last { 0 } else { serialized_size(&command).ok()? };
            message.push(command);
            if is_last || bytes >= MESSAGE_BYTES {
                self.messages.try_send(Ok(std::mem::take(&mut message))).ok()?;
                bytes = 0;
            }
        }
        if let Some(cover) = self.cover.take_if(|_| self.is_welcomed) {
            cover.add(&self.messages);
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_call_that_overload_keeps_from_the_core_gets_no_answer() {
        let (inbox, mut inputs) = Inbox::new();
        let mut callers = Callers::default();
        for _ in 0..OPEN_CALLS_MAX {
            callers.take(Input::Call(None, Box::new(Request::Status), oneshot::channel().0), drop);
        }
        let take = async { callers.take(inputs.recv().await.unwrap(), drop) };
        let (outcome, ()) = tokio::join!(inbox.call(None, Request::Status), take);
        assert_eq!(outcome.unwrap().unwrap_err().code(), tonic::Code::ResourceExhausted);
    }

    #[test]
    fn large_commands_are_sent_in_messages_that_a_worker_accepts() {
        let (messages, mut sent) = mpsc::channel(UNREAD_MESSAGES_MAX);
        let unsent = vec![Command::Retire { why: "x".repeat(2 << 20) }; 40];
        let _stop_reading = oneshot::channel().0;
        Session { messages, unsent, is_welcomed: true, cover: None, _stop_reading }.send().unwrap();
        let sent: Vec<_> = std::iter::from_fn(|| sent.try_recv().ok()?.ok()).collect();
        assert_eq!(sent.iter().map(Vec::len).sum::<usize>(), 40);
        let largest = sent.iter().map(|message| serialized_size(message).unwrap()).max();
        assert!(largest <= Some(regrow_proto::control::MESSAGE_BYTES_MAX));
    }
}
