//! A token reads what is in its scope until it is revoked, and nothing else ever.

use std::collections::HashMap;

use regrow_core::{ErrorKind, TokenId};

use crate::history::{Answer, Call, NEVER, Operation, Promise, Time, Violation};

pub(super) fn check(operations: &[Operation]) -> Vec<Violation> {
    // When each token's one revocation was asked for, and when it was answered.
    let mut revocations: HashMap<TokenId, (Time, Time)> = HashMap::new();
    for operation in operations {
        if let Call::Revoke { token } = operation.call {
            let is_done = operation.answer == Some(Answer::Done);
            let answered = if is_done { operation.returned } else { NEVER };
            revocations.insert(token, (operation.sent, answered));
        }
    }
    let is_wrong = |operation: &&Operation| {
        let Call::Probe { token, is_in_scope } = operation.call else { return false };
        let (asked, answered) = revocations.get(&token).copied().unwrap_or((NEVER, NEVER));
        match &operation.answer {
            Some(Answer::Done) => !is_in_scope || answered < operation.sent,
            Some(Answer::Error(error)) if error.kind == ErrorKind::Unauthorized => {
                is_in_scope && operation.returned < asked
            }
            _ => false,
        }
    };
    operations.iter().filter(is_wrong).map(|it| Promise::Tokens.broken(it.describe())).collect()
}
