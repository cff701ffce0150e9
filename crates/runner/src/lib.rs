//! Runs scenarios on real server processes and sockets.
