//! Raising the budget of a cluster that runs.
//!
//! It is never lowered: files that are saved already would then be over it (rule 1).

use std::time::Duration;

use humantime_serde::re::humantime::format_duration;

use crate::{
    ErrorKind, Response, Result,
    catalog::{ClusterRecord, keys},
    leader::Core,
};

impl Core {
    pub(crate) fn raise_budget(&mut self, budget: Duration) -> Result<Response> {
        if budget < self.settings.budget {
            return Err(ErrorKind::Invalid.because(format!(
                "the budget is {}, and can only be raised: saved files may need all of it",
                format_duration(self.settings.budget)
            )));
        }
        if budget > crate::duration::LONGEST {
            return Err(ErrorKind::Invalid.because("that budget is too long; choose a shorter one"));
        }
        self.settings.budget = budget;
        self.graph.settings.budget = budget;
        let record = self.catalog.get(&keys::cluster()).expect("the cluster has been created");
        let settings = self.settings.clone();
        self.catalog.put(keys::cluster(), &ClusterRecord { settings, ..record });
        for job in self.checkpointer.jobs_held.clone() {
            self.open_gate(job, true);
        }
        Ok(Response::Done)
    }
}
