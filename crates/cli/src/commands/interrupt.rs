//! The signals that ask a command to stop, for those commands that have something to undo.

use std::{io, mem, ptr};

use futures::future::select_all;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Listens for SIGINT, SIGTERM and SIGHUP, which from then on no longer end the process.
pub(crate) struct Interrupt(Vec<(SignalKind, Signal)>);

impl Interrupt {
    pub(crate) fn listen() -> io::Result<Self> {
        let mut kinds = vec![SignalKind::interrupt(), SignalKind::terminate()];
        // Listening would undo `nohup`.
        kinds.extend(Some(SignalKind::hangup()).filter(|kind| !is_ignored(*kind)));
        kinds.into_iter().map(|kind| Ok((kind, signal(kind)?))).collect::<Result<_, _>>().map(Self)
    }

    pub(crate) async fn arrives(&mut self) -> SignalKind {
        let (_, which, _) = select_all(self.0.iter_mut().map(|(_, it)| Box::pin(it.recv()))).await;
        self.0[which].0
    }
}

fn is_ignored(kind: SignalKind) -> bool {
    // SAFETY: zeroes are a valid `sigaction`, and with no new action the call only fills it in.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(kind.as_raw_value(), ptr::null(), &raw mut action);
        action.sa_sigaction == libc::SIG_IGN
    }
}

/// A shell ends a script at Ctrl-C only if the command that it was running died of it.
pub(crate) fn die_of(kind: SignalKind) -> ! {
    // SAFETY: neither call touches memory.
    unsafe {
        libc::signal(kind.as_raw_value(), libc::SIG_DFL);
        libc::raise(kind.as_raw_value());
    }
    std::process::exit(128 + kind.as_raw_value())
}
