//! The checkpoint format, and the throttled S3 service.
