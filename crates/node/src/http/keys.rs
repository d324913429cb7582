//! Giving clients the prefix for their retry keys.

use axum::Json;
use axum::extract::State;
use floodline_api::KeyPrefix;

use super::reply::Problem;
use crate::{Handle, Unavailable};

impl Handle {
    /// What a new retry key for this device should begin with.
    pub async fn key_prefix(&self) -> Result<KeyPrefix, Unavailable> {
        self.with_replica(|replica| floodline_replica::key_prefix(replica.disk())).await
    }
}

/// Get the prefix for new retry keys
///
/// A write whose key begins with it never applies twice, however late it is sent again.
#[utoipa::path(get, path = "/v1/key", responses((status = OK, body = KeyPrefix)))]
pub async fn key(State(handle): State<Handle>) -> Result<Json<KeyPrefix>, Problem> {
    Ok(Json(handle.key_prefix().await?))
}
