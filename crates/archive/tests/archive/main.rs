mod copies;
mod drain;
mod files;
mod network;
