//! Which durable storage is the cluster's: the one that holds the mark that the log names.
//!
//! An address proves nothing, since one store may have several and two stores may share one.

use crate::{
    Command, ErrorKind, Response, Result, SessionId, StorageMark, catalog::keys, leader::Core,
};

impl Core {
    pub(crate) fn show_storage(&self) -> Response {
        Response::Storage(self.catalog.get(&keys::storage()))
    }

    pub(crate) fn claim_storage(
        &mut self,
        mark: StorageMark,
        replaces: Option<StorageMark>,
    ) -> Result<Response> {
        if self.catalog.get(&keys::storage()) == replaces {
            // A worker asks for the mark once in a session, and would go on writing beside it.
            let has_workers = self.workers.iter().next().is_some() || self.workers.may_yet_report();
            if replaces.is_some() && has_workers {
                return Err(ErrorKind::Invalid.because(
                    "durable storage cannot be replaced while workers are up; stop them all",
                ));
            }
            self.catalog.put(keys::storage(), &mark);
        }
        Ok(self.show_storage())
    }

    /// Such a worker could neither get its tasks past the gate nor read a checkpoint.
    pub(crate) fn on_wrong_storage(&mut self, session: SessionId, why: String) {
        let name = self.workers[session].info.peer.name.clone();
        self.command(session, Command::Retire { why: why.clone() });
        self.lose_session(session);
        self.workers.members.get_mut(&name).expect("the worker has joined").turned_away = Some(why);
    }
}
