//! Lets a writer that has been refused finish sending. It reads no answer until then, and if the
//! connection closed first it would see a broken pipe and not the reason.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use tokio::time::{sleep, timeout};

/// How long the rest of a body is read for.
const LINGER_MAX: Duration = Duration::from_secs(10);
/// The refusal goes out first, or a writer that awaits "100 Continue" would be asked for the body.
const ANSWER_HEAD_START: Duration = Duration::from_millis(50);

/// A request's body, whose rest is read and thrown away when it is dropped.
pub(crate) struct Lingering(Option<Incoming>);

impl Lingering {
    pub(crate) fn new(body: Incoming) -> Self {
        Self(Some(body))
    }
}

impl Body for Lingering {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let Some(body) = &mut self.0 else { return Poll::Ready(None) };
        let frame = ready!(Pin::new(body).poll_frame(context));
        if frame.is_none() {
            self.0 = None;
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.0.as_ref().is_none_or(Body::is_end_stream)
    }

    fn size_hint(&self) -> SizeHint {
        self.0.as_ref().map_or(SizeHint::with_exact(0), Body::size_hint)
    }
}

impl Drop for Lingering {
    fn drop(&mut self) {
        if let Some(mut body) = self.0.take().filter(|body| !body.is_end_stream())
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(async move {
                sleep(ANSWER_HEAD_START).await;
                timeout(LINGER_MAX, async { while let Some(Ok(_)) = body.frame().await {} }).await
            });
        }
    }
}
