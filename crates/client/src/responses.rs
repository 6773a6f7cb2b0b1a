//! From the leader's responses to the types that the API returns, a page at a time for listings.

use futures::{StreamExt, TryStreamExt, stream, stream::BoxStream};
use regrow_core::{
    Activity, BucketInfo, ClusterStatus, Entry, Error, ErrorKind, Explanation, FileInfo, JobInfo,
    Lineage, LineageStage, Listed, Located, ObjectId, Page, RecipeInfo, RecordedCheckpoint,
    Request, Response, Result, StorageMark, TableSize, TokenInfo, UploadTicket,
};

use crate::Client;

/// What one variant of [`Response`] carries.
pub(crate) trait FromResponse: Sized {
    fn from_response(response: Response) -> Result<Self>;
}

macro_rules! from_response {
    ($($carried:ty: $variant:pat => $value:expr,)*) => {$(
        impl FromResponse for $carried {
            fn from_response(response: Response) -> Result<Self> {
                match response {
                    $variant => Ok($value),
                    other => Err(unexpected(&other)),
                }
            }
        }
    )*};
}

from_response! {
    (): Response::Done => (),
    Activity: Response::Activity(activity) => *activity,
    BucketInfo: Response::Bucket(bucket) => bucket,
    ClusterStatus: Response::Status(status) => *status,
    Explanation: Response::Explanation(explanation) => *explanation,
    FileInfo: Response::File(file) => file,
    JobInfo: Response::Job(job) => *job,
    Lineage: Response::Lineage(lineage) => lineage,
    Located: Response::Located(located) => located,
    Option<StorageMark>: Response::Storage(mark) => mark,
    Page<(ObjectId, u32)>: Response::Objects(page) => page,
    Page<BucketInfo>: Response::Buckets(page) => page,
    Page<Entry>: Response::Entries(page) => page,
    Page<JobInfo>: Response::Jobs(page) => page,
    Page<Listed>: Response::Listing(page) => page,
    Page<RecipeInfo>: Response::Recipes(page) => page,
    Page<RecordedCheckpoint>: Response::Checkpoints(page) => page,
    Page<TableSize>: Response::Tables(page) => page,
    Page<TokenInfo>: Response::Tokens(page) => page,
    RecipeInfo: Response::Recipe(recipe) => *recipe,
    TokenInfo: Response::Token(token) => *token,
    UploadTicket: Response::Upload(ticket) => ticket,
    Vec<LineageStage>: Response::Stages(stages) => stages,
}

impl Client {
    /// As [`Self::call`], for a request whose response carries a `T`.
    pub(crate) async fn typed_call<T: FromResponse>(&self, request: Request) -> Result<T> {
        T::from_response(self.call(request).await?)
    }

    /// The items of all the pages that `request` asks for, each page fetched when it is needed.
    pub(crate) fn paged<T: Send + 'static>(
        &self,
        request: impl Fn(Option<String>) -> Request + Send + 'static,
    ) -> BoxStream<'static, Result<T>>
    where
        Page<T>: FromResponse,
    {
        let client = self.clone();
        let pages = stream::try_unfold(Some(None), move |after: Option<Option<String>>| {
            let (client, request) = (client.clone(), after.map(&request));
            async move {
                let Some(request) = request else { return Ok::<_, Error>(None) };
                let Page::<T> { items, next } = client.typed_call(request).await?;
                Ok(Some((stream::iter(items).map(Ok), next.map(Some))))
            }
        });
        pages.try_flatten().boxed()
    }
}

/// The error for a response that does not go with its request.
pub(crate) fn unexpected(response: &Response) -> Error {
    let response = format!("{response:?}");
    ErrorKind::Failed.because(format!(
        "the leader gave an answer that does not fit the request ({response:.80}); use the same \
         version of regrow everywhere"
    ))
}
