//! The decoding of queries, bodies and headers. A parameter that a handler would ignore is an error that names it.

use std::fmt;

use axum::body::Bytes;
use axum::extract::rejection::BytesRejection;
use axum::extract::{FromRequest, Request};
use axum::http::{HeaderMap, Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use serde::de::value::MapDeserializer;
use serde::de::{DeserializeOwned, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;

use super::MAX_BODY_BYTES;
use super::error::HttpError;

const IDEMPOTENCY_HEADER: &str = "idempotency-key";

/// A query or a body that must have no fields.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct NoFields {}

/// Refuses the query of every request but the room listing, and the body of every `GET`.
pub(super) async fn refuse_unused_parameters(request: Request, next: Next) -> Result<Response, HttpError> {
    let has_body = request.method() == Method::POST;
    if has_body || request.uri().path() != "/v1/rooms" {
        let query = request.uri().query().unwrap_or_default();
        if let Some((name, _)) = form_urlencoded::parse(query.as_bytes()).next() {
            let hint = if has_body { "; its fields belong in the JSON body" } else { "" };
            let message = format!("this request takes no query parameters, but has {name:?}{hint}");
            return Err(HttpError::from_invalid_field(&name, message));
        }
    }
    if has_body {
        return Ok(next.run(request).await);
    }
    let (parts, body) = request.into_parts();
    let NoFields {} = decode_body(Bytes::from_request(Request::from_parts(parts.clone(), body), &()).await)?;
    Ok(next.run(Request::from_parts(parts, Default::default())).await)
}

pub(super) fn decode_query<T: DeserializeOwned>(query: &str) -> Result<T, HttpError> {
    let deserializer = serde_urlencoded::Deserializer::new(form_urlencoded::parse(query.as_bytes()));
    serde_path_to_error::deserialize(deserializer).map_err(convert_field_error)
}

pub(super) fn parse_idempotency_key(headers: &HeaderMap) -> Result<Option<String>, HttpError> {
    let build_error = |problem: &str| {
        HttpError::from_invalid_field("idempotency_key", format!("the Idempotency-Key header {problem}"))
    };
    let Some(value) = headers.get(IDEMPOTENCY_HEADER) else {
        let misspelled_name = headers.keys().find(|name| name.as_str().contains("idempoten"));
        return misspelled_name.map_or(Ok(None), |name| Err(build_error(&format!("is misspelled as {name}"))));
    };
    if headers.get_all(IDEMPOTENCY_HEADER).iter().any(|other| other != value) {
        return Err(build_error("has several values"));
    }
    String::from_utf8(value.as_bytes().to_vec()).map(Some).map_err(|_| build_error("must be UTF-8"))
}

/// Collects the fields of a JSON object. Unlike a map, it keeps a repeated one, which the request's type then refuses.
struct FieldCollector;

impl<'de> Visitor<'de> for FieldCollector {
    type Value = Vec<(String, Value)>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| fields.next_entry().transpose()).collect()
    }
}

/// JSON has one number type, so `60.0` and `6e1` are the integer 60.
fn convert_whole_numbers(value: &mut Value) {
    if let Value::Array(items) = value {
        items.iter_mut().for_each(convert_whole_numbers);
    } else if let Some(number) = value.as_f64().filter(|&number| number == f64::from(number as u32)) {
        *value = (number as u32).into();
    }
}

/// Decodes a JSON object, whatever the `Content-Type` says. An empty body reads as `{}`.
pub(super) fn decode_body<T: DeserializeOwned>(body: Result<Bytes, BytesRejection>) -> Result<T, HttpError> {
    decode_body_with_limit(body, MAX_BODY_BYTES)
}

/// Like [`decode_body`], for a route whose body limit is `max_bytes`.
pub(super) fn decode_body_with_limit<T: DeserializeOwned>(
    body: Result<Bytes, BytesRejection>,
    max_bytes: usize,
) -> Result<T, HttpError> {
    let body = body.map_err(|rejection| convert_body_rejection(rejection, max_bytes))?;
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body).trim_ascii();
    let mut parser = serde_json::Deserializer::from_slice(if body.is_empty() { b"{}" } else { body });
    let fields = parser.deserialize_map(FieldCollector).and_then(|fields| parser.end().map(|()| fields));
    let mut fields = fields.map_err(|error| {
        let message = format!("the request body is not a JSON object: {error}");
        HttpError::new(StatusCode::BAD_REQUEST, "invalid_request", message)
    })?;
    fields.iter_mut().for_each(|(_, value)| convert_whole_numbers(value));
    serde_path_to_error::deserialize(MapDeserializer::new(fields.into_iter())).map_err(convert_field_error)
}

pub(super) fn convert_body_rejection(rejection: BytesRejection, max_bytes: usize) -> HttpError {
    match rejection.status() {
        status @ StatusCode::PAYLOAD_TOO_LARGE => {
            HttpError::new(status, "body_too_large", format!("the request body exceeds {max_bytes} bytes"))
        }
        status => HttpError::new(status, "invalid_request", rejection.body_text()),
    }
}

fn convert_field_error(error: serde_path_to_error::Error<impl fmt::Display>) -> HttpError {
    let (path, message) = (error.path().to_string(), error.inner().to_string());
    // Serde reports a missing or repeated field at its parent, and names it only in the message.
    match message.trim_end_matches('`').split_once(" field `") {
        Some(("missing", field)) => HttpError::from_invalid_field(field, format!("{field} is required")),
        Some(("duplicate", field)) => HttpError::from_invalid_field(field, format!("{field} is repeated")),
        _ => HttpError::from_invalid_field(&path, format!("{path}: {message}")),
    }
}
