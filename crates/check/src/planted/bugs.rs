//! The bugs, each as exact edits to the store's source. They are only ever made to a scratch copy, so
//! the product has no switch that could turn one on.

use crate::history::Promise;

/// One bug.
pub(super) struct Bug {
    pub(super) name: &'static str,
    /// It counts as caught only if one of these is reported, and not for some other reason.
    pub(super) breaks: &'static [Promise],
    pub(super) edits: &'static [Edit],
}

/// Replaces the one place in a file that reads `old`.
pub(super) struct Edit {
    pub(super) file: &'static str,
    pub(super) old: &'static str,
    pub(super) new: &'static str,
}

pub(super) const BUGS: &[Bug] = &[
    Bug {
        name: "acknowledge-before-logging",
        breaks: &[Promise::Linearizable, Promise::NothingLost],
        edits: &[Edit {
            file: "crates/coordinator/src/leader/office.rs",
            old: "action => group.actions.push(action),",
            new: "Action::Reply(request, answer) if !group.writes.is_empty() => {
                      self.callers.reply(request, answer)
                  }
                  action => group.actions.push(action),",
        }],
    },
    Bug {
        name: "let-an-old-disk-vote",
        breaks: &[Promise::Linearizable, Promise::NothingLost],
        edits: &[Edit {
            file: "crates/coordinator/src/admission/mod.rs",
            old: "match census.floor(is_forced) {",
            new: "match census.floor(is_forced || node.cluster().is_some()) {",
        }],
    },
    Bug {
        name: "skip-the-gate",
        breaks: &[Promise::Budget],
        edits: &[Edit {
            file: "crates/core/src/leader/tasks/commit.rs",
            old: "&& self.graph.is_within_budget(task, held.success.run_time)",
            new: "",
        }],
    },
    Bug {
        name: "serve-a-rebuild-unverified",
        breaks: &[Promise::ExactBytes],
        edits: &[Edit {
            file: "crates/core/src/leader/tasks/results.rs",
            old: "outputs_of(key.task, success).for_each(|copy| self.accept_copy(session, copy));",
            new: "for copy in outputs_of(key.task, success) {
                      if self.graph.file(copy.id).is_some_and(|file| !file.is_available()) {
                          self.graph.update(copy.id, |file| file.content = copy.content);
                      }
                      self.accept_copy(session, copy);
                  }",
        }],
    },
    Bug {
        name: "save-a-follower-that-read-other-bytes",
        breaks: &[Promise::ExactBytes],
        edits: &[Edit {
            file: "crates/core/src/leader/tasks/results.rs",
            old: "&& success.unsaved_inputs.iter().all(|input| self.graph.is_committed(input))",
            new: "",
        }],
    },
    Bug {
        name: "collect-a-needed-checkpoint",
        breaks: &[Promise::Recovers, Promise::NoCrash, Promise::JobsSucceed],
        edits: &[Edit {
            file: "crates/core/src/leader/collector.rs",
            old: "!stage.is_wholly_needed() && stage.tally",
            new: "stage.tally",
        }],
    },
    Bug {
        name: "evict-a-quarantined-recipes-last-copy",
        breaks: &[Promise::Quarantine],
        edits: &[Edit {
            file: "crates/core/src/leader/workers/eviction.rs",
            old: "!file.is_durable() && !self.graph.is_recomputable(id.stage)",
            new: "false",
        }],
    },
    Bug {
        name: "answer-a-get-with-a-short-success",
        breaks: &[Promise::ExactBytes],
        edits: &[Edit {
            file: "crates/gateway/src/read.rs",
            old: "range.check(size)).transpose()?",
            new: "range.check(size)).transpose()?.map(|it| it.start..it.end.min(it.start + 1000))",
        }],
    },
    Bug {
        name: "ignore-if-match",
        breaks: &[Promise::Linearizable],
        edits: &[Edit {
            file: "crates/gateway/src/write.rs",
            old: "Precondition::Matches(names::digest_in(&etag).unwrap_or(Digest([0; 16])))",
            new: "Precondition::Present",
        }],
    },
    Bug {
        name: "accept-a-revoked-token",
        breaks: &[Promise::Tokens],
        edits: &[Edit {
            file: "crates/core/src/leader/access/tokens.rs",
            old: "TokenState::Revoked => \"has been revoked\",",
            new: "TokenState::Revoked => return Ok(token),",
        }],
    },
];
