//! One request's life in HTTP: its deadline, and keeping its client from giving up on a long write.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, future::BoxFuture, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::{
    Method, Request, StatusCode,
    body::{Body as _, Frame, Incoming},
    header::{CONNECTION, CONTENT_TYPE, EXPECT, HeaderValue, IF_NONE_MATCH},
};
use parking_lot::Mutex;
use regrow_web::RequestTimer;
use s3s::{Body, HttpError, HttpResponse, S3Request, StdError, s3_error, service::S3Service};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use crate::linger::Lingering;

/// How long a client is left without a byte in a lull. AWS's C++ library gives up after 3 s.
const SILENCE_MAX: Duration = Duration::from_millis(1500);
const XML_DECLARATION: &[u8] = br#"<?xml version="1.0" encoding="UTF-8"?>"#;
const FILLER: &[u8] = b"                ";

type Answer = Result<HttpResponse, HttpError>;

/// The time in which a copy or a completion moves bytes, and its client has nothing to do.
///
/// If it lasts, the client gets a 200 and then spaces, and the result or the error comes last. S3
/// does the same for these operations, so their clients know to look.
#[derive(Clone, Default)]
pub(crate) struct Lull(Arc<Notify>);

impl Lull {
    pub(crate) fn of<T>(request: &S3Request<T>) -> Self {
        request.extensions.get().cloned().unwrap_or_default()
    }

    pub(crate) fn begin(&self) {
        self.0.notify_one();
    }

    async fn lasts(&self) {
        self.0.notified().await;
        sleep(SILENCE_MAX).await;
    }
}

/// Times a request from when it is known to be signed, and which operation it is.
#[derive(Clone, Default)]
pub(crate) struct Stopwatch(Arc<Mutex<Option<RequestTimer>>>);

impl Stopwatch {
    pub(crate) fn start(&self, operation: &'static str) {
        *self.0.lock() = Some(RequestTimer::start(operation));
    }

    fn stop(&self, response: &HttpResponse) {
        if let Some(timer) = self.0.lock().take() {
            timer.finish(response.status().as_u16() < 400);
        }
    }
}

/// Answers within `limit`, unless the request moves bytes: then each step has its own deadline.
pub(crate) async fn answer(
    s3: S3Service,
    limit: Duration,
    mut request: Request<Incoming>,
) -> Answer {
    let (lull, stopwatch) = (Lull::default(), Stopwatch::default());
    request.extensions_mut().insert(stopwatch.clone());
    request.extensions_mut().insert(lull.clone());
    let is_put = request.method() == Method::PUT;
    let must_be_absent =
        request.headers().contains_key(IF_NONE_MATCH) && !request.method().is_safe();
    let awaits_continue_in_vain =
        request.headers().contains_key(EXPECT) && request.body().is_end_stream();
    let mut answer = Box::pin(async move {
        s3.call(request.map(Lingering::new).map(Body::http_body))
            .await
            .inspect(|response| stopwatch.stop(response))
    });
    let mut response = tokio::select! {
        response = &mut answer => response?,
        () = lull.lasts() => return Ok(keep_alive(answer)),
        () = sleep(limit), if !is_put => {
            let late = s3_error!(ServiceUnavailable, "no answer within {limit:?}; try again");
            late.to_http_response().map_err(|error| HttpError::new(error.into()))?
        }
    };
    if must_be_absent && response.status() == StatusCode::PRECONDITION_FAILED {
        name_the_condition(&mut response);
    }
    // A refused body may be unread. And once the AWS CLI has had an answer in place of "100 Continue",
    // as it does for an empty body, it misreads the next answer on that connection.
    if is_put && !response.status().is_success() || awaits_continue_in_vain {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    Ok(response)
}

/// s3fs raises `FileExistsError` only if it finds this element, which s3s cannot write.
fn name_the_condition(response: &mut HttpResponse) {
    let Some(error) = response.body().bytes() else { return };
    let ending = "<Condition>If-None-Match</Condition></Error>";
    *response.body_mut() = String::from_utf8_lossy(&error).replace("</Error>", ending).into();
}

fn keep_alive(answer: BoxFuture<'static, Answer>) -> HttpResponse {
    let rest = stream::try_unfold(Some(answer), |answer| async move {
        let Some(mut answer) = answer else { return Ok::<_, StdError>(None) };
        let Ok(response) = timeout(SILENCE_MAX / 2, &mut answer).await else {
            return Ok(Some((Bytes::from_static(FILLER), Some(answer))));
        };
        let document = BodyExt::collect(response?.into_body()).await?.to_bytes();
        let element = document.strip_prefix(XML_DECLARATION).unwrap_or(&document);
        Ok(Some((document.slice_ref(element), None)))
    });
    let pieces = stream::iter([Ok(Bytes::from_static(XML_DECLARATION))]).chain(rest);
    let frames = pieces.map(|piece| piece.map(Frame::data));
    let mut response = HttpResponse::new(Body::http_body_unsync(StreamBody::new(frames)));
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/xml"));
    response
}
