//! A node's log on stderr: a line for each event, which names the node and its role.

use std::{
    fmt,
    io::{self, IsTerminal},
    sync::atomic::{AtomicBool, Ordering},
    time::SystemTime,
};

use regrow_web::Identity;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use tracing::{
    Event, Subscriber,
    field::{Field, Visit},
};
use tracing_subscriber::{
    EnvFilter,
    fmt::{FmtContext, FormatEvent, FormatFields, format::Writer},
    registry::LookupSpan,
};

static IS_JSON: AtomicBool = AtomicBool::new(false);

#[derive(clap::ValueEnum, Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Format {
    /// For people
    #[default]
    Text,
    /// One object a line
    Json,
}

pub(super) fn start(format: Format, identity: Identity) {
    let filter =
        EnvFilter::try_from_env("REGROW_LOG").unwrap_or_else(|_| "warn,regrow=info".into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).log_internal_errors(false);
    let log = log.with_writer(io::stderr).with_ansi(io::stderr().is_terminal());
    log.event_format(Lines { format, identity }).init();
    if format == Format::Json {
        IS_JSON.store(true, Ordering::Relaxed);
        std::panic::set_hook(Box::new(|panic| tracing::error!(%panic, "a thread panicked")));
    }
}

/// Whether all that goes to stderr must go through the log.
pub(super) fn is_json() -> bool {
    IS_JSON.load(Ordering::Relaxed)
}

/// The library's own formats take constant fields only from a span, which other threads lack.
struct Lines {
    format: Format,
    identity: Identity,
}

impl<Spans, Fields> FormatEvent<Spans, Fields> for Lines
where
    Spans: Subscriber + for<'a> LookupSpan<'a>,
    Fields: for<'a> FormatFields<'a> + 'static,
{
    fn format_event(
        &self,
        context: &FmtContext<'_, Spans, Fields>,
        mut line: Writer<'_>,
        event: &Event<'_>,
    ) -> fmt::Result {
        let time = humantime::format_rfc3339_micros(SystemTime::now());
        let (level, target) = (event.metadata().level(), event.metadata().target());
        let Identity { node, role, .. } = &self.identity;
        if self.format == Format::Text {
            write!(line, "{time} {level:>5} {role} {node} {target}: ")?;
            context.format_fields(line.by_ref(), event)?;
            return writeln!(line);
        }
        let mut object = Object::default();
        event.record(&mut object);
        let (time, level) = (time.to_string(), level.as_str().to_lowercase());
        let own = [("time", &*time), ("level", &level), ("target", target)];
        for (key, value) in own.into_iter().chain([("node", &**node), ("role", role)]) {
            object.0.insert(key.to_owned(), value.into());
        }
        writeln!(line, "{}", Value::Object(object.0))
    }
}

#[derive(Default)]
struct Object(Map<String, Value>);

impl Object {
    fn add(&mut self, field: &Field, value: impl Into<Value>) {
        self.0.insert(field.name().to_owned(), value.into());
    }
}

impl Visit for Object {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.add(field, format!("{value:?}"));
    }

    fn record_str(&mut self, field: &Field, value: &str) {
        self.add(field, value);
    }

    fn record_u64(&mut self, field: &Field, value: u64) {
        self.add(field, value);
    }

    fn record_i64(&mut self, field: &Field, value: i64) {
        self.add(field, value);
    }

    fn record_bool(&mut self, field: &Field, value: bool) {
        self.add(field, value);
    }
}
