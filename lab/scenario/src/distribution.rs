//! Numbers that may be random variables.

use std::fmt;

use serde::de::value::MapAccessDeserializer;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{RandomStream, convert_ms_to_us, convert_s_to_us};

/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326_347_874;

/// A plain number, or a table whose `dist` field names a distribution.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self", tag = "dist", rename_all = "snake_case", deny_unknown_fields)]
pub enum Distribution {
    Constant {
        value: f64,
    },
    Uniform {
        min: f64,
        max: f64,
    },
    Exponential {
        mean: f64,
    },
    Lognormal {
        median: f64,
        p99: f64,
        max: Option<f64>,
    },
    /// Empty `weights` make all `values` equally likely.
    Choice {
        values: Vec<f64>,
        #[serde(default)]
        weights: Vec<f64>,
    },
}

impl Distribution {
    #[inline]
    pub fn sample(&self, stream: &mut RandomStream) -> f64 {
        match self {
            Self::Constant { value } => *value,
            Self::Uniform { min, max } => min + (max - min) * stream.draw_unit(),
            Self::Exponential { mean } => stream.draw_exponential(*mean),
            Self::Lognormal { median, p99, max } => {
                let value = median * (p99 / median).powf(draw_standard_normal(stream) / NORMAL_P99);
                value.min(max.unwrap_or(f64::INFINITY))
            }
            Self::Choice { values, weights } if weights.is_empty() => {
                values[stream.draw_below(values.len() as u64) as usize]
            }
            Self::Choice { values, weights } => values[stream.draw_weighted_index(weights.iter().copied())],
        }
    }

    /// Samples a duration given in seconds, and returns microseconds.
    pub fn sample_s_as_us(&self, stream: &mut RandomStream) -> u64 {
        convert_s_to_us(self.sample(stream))
    }

    /// Samples a duration given in milliseconds, and returns microseconds.
    #[inline]
    pub fn sample_ms_as_us(&self, stream: &mut RandomStream) -> u64 {
        convert_ms_to_us(self.sample(stream))
    }

    /// Samples and rounds to the nearest non-negative integer.
    pub fn sample_count(&self, stream: &mut RandomStream) -> u32 {
        self.sample(stream).round() as u32
    }

    /// Returns the mean. For a lognormal distribution it is estimated from a fixed sample, because of the clamp.
    pub fn get_mean(&self) -> f64 {
        const SAMPLE_COUNT: u32 = 65_536;
        match self {
            Self::Constant { value } => *value,
            Self::Uniform { min, max } => (min + max) / 2.0,
            Self::Exponential { mean } => *mean,
            Self::Lognormal { .. } => {
                let mut stream = RandomStream::new(0);
                (0..SAMPLE_COUNT).map(|_| self.sample(&mut stream)).sum::<f64>() / f64::from(SAMPLE_COUNT)
            }
            Self::Choice { values, weights } if weights.is_empty() => values.iter().sum::<f64>() / values.len() as f64,
            Self::Choice { values, weights } => {
                values.iter().zip(weights).map(|(value, weight)| value * weight).sum::<f64>()
                    / weights.iter().sum::<f64>()
            }
        }
    }

    /// Returns the infimum and the supremum of the samples.
    pub fn get_bounds(&self) -> (f64, f64) {
        match self {
            Self::Constant { value } => (*value, *value),
            Self::Uniform { min, max } => (*min, *max),
            Self::Exponential { .. } => (0.0, f64::INFINITY),
            Self::Lognormal { max, .. } => (0.0, max.unwrap_or(f64::INFINITY)),
            Self::Choice { values, .. } => values
                .iter()
                .fold((f64::INFINITY, f64::NEG_INFINITY), |(low, high), value| (low.min(*value), high.max(*value))),
        }
    }

    pub(crate) fn check_parameters(&self) -> Result<(), &'static str> {
        let require = |condition, message| if condition { Ok(()) } else { Err(message) };
        match self {
            Self::Constant { value } => require(value.is_finite(), "must be finite"),
            Self::Uniform { min, max } => {
                require(min.is_finite() && max.is_finite() && min <= max, "needs finite `min` <= `max`")
            }
            Self::Exponential { mean } => require(mean.is_finite() && *mean > 0.0, "needs a finite `mean` > 0"),
            Self::Lognormal { median, p99, max } => require(
                *median > 0.0 && p99.is_finite() && p99 >= median && max.is_none_or(|max| max >= *median),
                "needs 0 < `median` <= `p99`, and `median` <= `max`",
            ),
            Self::Choice { values, weights } => {
                require(!values.is_empty() && values.iter().all(|value| value.is_finite()), "needs finite `values`")?;
                let are_weights_valid = weights.len() == values.len()
                    && weights.iter().all(|weight| weight.is_finite() && *weight >= 0.0)
                    && weights.iter().sum::<f64>() > 0.0;
                require(
                    weights.is_empty() || are_weights_valid,
                    "needs one non-negative entry in `weights` per entry in `values`, not all 0",
                )
            }
        }
    }
}

/// Marsaglia's polar method.
fn draw_standard_normal(stream: &mut RandomStream) -> f64 {
    loop {
        let (x, y) = (2.0 * stream.draw_unit() - 1.0, 2.0 * stream.draw_unit() - 1.0);
        let squared_radius = x * x + y * y;
        if squared_radius < 1.0 && squared_radius > 0.0 {
            return x * (-2.0 * squared_radius.ln() / squared_radius).sqrt();
        }
    }
}

impl Default for Distribution {
    fn default() -> Self {
        0.0.into()
    }
}

impl From<f64> for Distribution {
    fn from(value: f64) -> Self {
        Self::Constant { value }
    }
}

impl Serialize for Distribution {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Constant { value } => serializer.serialize_f64(*value),
            _ => Self::serialize(self, serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Distribution {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(DistributionVisitor)
    }
}

struct DistributionVisitor;

impl<'de> Visitor<'de> for DistributionVisitor {
    type Value = Distribution;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a number or a table with a `dist` field")
    }

    fn visit_f64<E>(self, value: f64) -> Result<Distribution, E> {
        Ok(value.into())
    }

    fn visit_i64<E>(self, value: i64) -> Result<Distribution, E> {
        Ok((value as f64).into())
    }

    fn visit_u64<E>(self, value: u64) -> Result<Distribution, E> {
        Ok((value as f64).into())
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Distribution, A::Error> {
        Distribution::deserialize(MapAccessDeserializer::new(map))
    }
}
