//! One row of the comparison, and its syntax in `--contenders`.

use std::num::NonZero;

use clap::ValueEnum;

use crate::relay::Transport;

const MAX_SERVER_COUNT: usize = 60;
const MAX_THREAD_COUNT: u16 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Contender {
    Echo,
    Enet,
    Renet,
    RenetTuned,
    Floor,
    Framelog,
    EchoXdp,
    FloorXdp,
    FramelogXdp,
}

impl Contender {
    pub fn uses_xdp(self) -> bool {
        matches!(self, Self::EchoXdp | Self::FloorXdp | Self::FramelogXdp)
    }

    /// Returns `None` for framelog.
    pub fn get_transport(self) -> Option<Transport> {
        match self {
            Self::Echo | Self::EchoXdp => Some(Transport::Echo),
            Self::Floor | Self::FloorXdp => Some(Transport::Floor),
            Self::Enet => Some(Transport::Enet),
            Self::Renet => Some(Transport::Renet { is_tuned: false }),
            Self::RenetTuned => Some(Transport::Renet { is_tuned: true }),
            Self::Framelog | Self::FramelogXdp => None,
        }
    }
}

/// A difference from the rooms of scenario.toml. Only framelog has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Variant {
    /// Every input changes on every frame, as the relays' do. No frame is deferred, so each has its own datagram.
    EveryFrame,
    /// Frames are due in pairs.
    Pairs,
    /// Inputs are analog sticks, which change on most frames.
    Analog,
    /// 95% of the rooms have light players, which check every entry but run no game.
    Light,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClusterSize {
    pub server_count: usize,
    pub thread_count: u16,
}

impl ClusterSize {
    fn parse(text: &str) -> Option<Self> {
        let (server_count, thread_count) = text.split_once('x')?;
        Some(Self {
            server_count: server_count.parse().ok().filter(|count| (3..=MAX_SERVER_COUNT).contains(count))?,
            thread_count: thread_count.parse().ok().filter(|count| (1..=MAX_THREAD_COUNT).contains(count))?,
        })
    }

    pub fn count_all_threads(self) -> usize {
        self.server_count * usize::from(self.thread_count)
    }
}

#[derive(Clone, Debug)]
pub struct Entry {
    /// The entry's text, without the load.
    pub name: String,
    /// The name of one of the binaries of `--baseline`, which then provides the servers and their players.
    pub baseline: Option<String>,
    pub contender: Contender,
    pub variants: Vec<Variant>,
    pub cluster_size: Option<ClusterSize>,
    /// With `None`, the load is searched for.
    pub rooms_per_thread: Option<usize>,
}

impl Entry {
    /// Parses `[BASELINE:]CONTENDER[+VARIANT]...[@SERVERSxTHREADS][=ROOMS]`.
    pub fn parse(text: &str) -> Result<Self, String> {
        let (name, room_count) = split_suffix(text, '=');
        let (words, cluster_size) = split_suffix(name, '@');
        let (baseline, words) = words.split_once(':').map_or((None, words), |(name, words)| (Some(name), words));
        let mut words = words.split('+');
        let contender: Contender = parse_name(words.next().unwrap_or_default())?;
        let variants = words.map(parse_name).collect::<Result<Vec<_>, _>>()?;
        if contender.get_transport().is_some() && (!variants.is_empty() || baseline.is_some()) {
            return Err("only framelog has variants and baselines".into());
        }
        if variants.contains(&Variant::EveryFrame)
            && (variants.contains(&Variant::Pairs) || variants.contains(&Variant::Analog))
        {
            return Err("every-frame excludes pairs and analog".into());
        }
        let size_error =
            format!("expected 3 to {MAX_SERVER_COUNT} servers of 1 to {MAX_THREAD_COUNT} threads, as in @16x1");
        let room_count = room_count.map(str::parse::<NonZero<usize>>).transpose();
        Ok(Self {
            name: name.to_owned(),
            baseline: baseline.map(str::to_owned),
            contender,
            variants,
            cluster_size: cluster_size.map(|text| ClusterSize::parse(text).ok_or(size_error)).transpose()?,
            rooms_per_thread: room_count.map_err(|error| format!("invalid room count: {error}"))?.map(NonZero::get),
        })
    }
}

fn split_suffix(text: &str, separator: char) -> (&str, Option<&str>) {
    text.split_once(separator).map_or((text, None), |(prefix, suffix)| (prefix, Some(suffix)))
}

fn parse_name<T: ValueEnum>(name: &str) -> Result<T, String> {
    let names = Vec::from_iter(T::value_variants().iter().map(get_name));
    T::from_str(name, false).map_err(|_| format!("{name:?} is not one of {}", names.join(", ")))
}

pub fn get_name(value: &impl ValueEnum) -> String {
    value.to_possible_value().expect("no variant is skipped").get_name().to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_names_its_variants_size_and_load() {
        let entry = Entry::parse("framelog-xdp+pairs+analog@16x2=300").unwrap();
        assert_eq!((entry.contender, entry.variants), (Contender::FramelogXdp, vec![Variant::Pairs, Variant::Analog]));
        assert_eq!(entry.cluster_size, Some(ClusterSize { server_count: 16, thread_count: 2 }));
        assert_eq!((&*entry.name, entry.rooms_per_thread), ("framelog-xdp+pairs+analog@16x2", Some(300)));
        assert_eq!(Entry::parse("old:framelog+analog=300").unwrap().baseline.as_deref(), Some("old"));
        for text in
            ["", "old:enet", "enet+pairs", "framelog+pairs+every-frame", "framelog@2x1", "framelog@3", "framelog=0"]
        {
            assert!(Entry::parse(text).is_err(), "{text}");
        }
    }
}
