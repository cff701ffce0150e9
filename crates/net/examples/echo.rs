//! Echoes datagrams on loopback for four seconds and prints the CPU time per pair: `echo mmsg|uring PORT`.

use std::time::{Duration, Instant};

use framelog_net::{BatchedUdpSocket, DatagramSocket, UringSocket};
use framelog_protocol::DatagramQueue;

fn main() -> std::io::Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let address = ([127, 0, 0, 1], arguments[2].parse().expect("PORT is a number")).into();
    let mut socket: Box<dyn DatagramSocket> = match arguments[1].as_str() {
        "uring" => Box::new(UringSocket::bind(address)?),
        _ => Box::new(BatchedUdpSocket::bind(address)?),
    };
    let (start, mut replies, mut pair_count) = (Instant::now(), DatagramQueue::default(), 0);
    for turn in 0..4000 {
        std::thread::sleep(Duration::from_millis(turn).saturating_sub(start.elapsed()));
        while socket.receive(&mut |source, _| replies.push(source, &[0; 80]))? {}
        socket.send(&replies);
        pair_count += replies.len();
        replies.clear();
    }
    let statistics = std::fs::read_to_string("/proc/self/schedstat")?;
    let cpu_ns: f64 = statistics.split(' ').next().and_then(|field| field.parse().ok()).expect("schedstat has a time");
    println!("{}: {pair_count} pairs, {:.2} µs each", arguments[1], cpu_ns / 1000.0 / pair_count as f64);
    Ok(())
}
