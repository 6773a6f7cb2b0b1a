//! The leader's state and its event loop.

use std::time::Duration;

use crate::{Batch, ClusterId, Epoch, Event, Settings, Store, Write, policy::CutPolicy};

/// One leader's view of the cluster, from its election until it is deposed.
pub struct Core {
    batch: Batch,
}

impl Core {
    /// How often the core wants an [`Event::Tick`].
    pub const TICK: Duration = Duration::from_millis(50);

    /// The writes that make an empty store into a new cluster.
    pub fn create(_cluster: ClusterId, _settings: &Settings) -> Vec<Write> {
        vec![Write { key: b"C".to_vec(), value: Some(Vec::new()) }]
    }

    /// Takes over a cluster. `store` must have applied everything that any earlier leader
    /// committed. Gives none if the store is empty, that is, if no cluster has been created.
    pub fn recover(
        store: Box<dyn Store>,
        _epoch: Epoch,
        _policy: Box<dyn CutPolicy>,
    ) -> Option<Self> {
        store.get(b"C").map(|_| Self { batch: Batch::default() })
    }

    /// Takes in one event, `elapsed` after [`Core::recover`] by a clock that never goes back.
    pub fn handle(&mut self, _elapsed: Duration, event: Event) {
        if let Event::Request(id, _) = event {
            self.batch.actions.push(crate::Action::Reply(id, Ok(crate::Response::Done)));
        }
    }

    /// Makes the decisions that are best made once for many events, and gives all the output
    /// since the last call, if there is any.
    pub fn take_batch(&mut self) -> Option<Batch> {
        let number = self.batch.number + 1;
        (!self.batch.actions.is_empty()).then(|| Batch {
            number,
            ..std::mem::replace(&mut self.batch, Batch { number, ..Batch::default() })
        })
    }
}
