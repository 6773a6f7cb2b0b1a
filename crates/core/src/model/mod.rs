//! The nouns of the design: files, recipes, stages, jobs, and the values that describe them.

mod digest;
pub mod duration;
mod error;
mod file;
mod ids;
mod interpreter;
mod job;
mod path;
mod recipe;
mod scope;
mod settings;
mod units;
#[cfg(target_arch = "x86_64")]
mod xxh3;

pub use digest::{CHUNK_SIZE, ChunkDigests, ContentHash, Digest, Digester};
pub use error::{Error, ErrorKind, Result};
pub use file::{Checkpoint, Compression, Content, FileRef, Peer, Source};
pub use ids::{
    AttemptId, ClusterId, Epoch, FileId, Incarnation, JobId, ObjectId, RequestToken, Seed, StageId,
    StorageMark, TaskId,
};
pub use job::{InputSource, InputSpec, JobSpec, Keep, Mapping, Naming, RecipeRef, StageSpec};
pub use path::{BucketName, FilePath, PROGRAMS_BUCKET, RUNTIME_BUCKET};
pub use recipe::{BundleFile, Limits, Recipe, RecipeId, RecipeState};
pub use scope::{Right, Scope, TokenId};
pub use settings::Settings;
pub use units::{ByteCount, ByteRate, Moment, WallTime};
