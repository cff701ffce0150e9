mod copies;
mod drain;
mod files;
mod network;
mod retention;
mod verification;
mod zones;
