//! Writes the starting corpus of each fuzz target to `DIRECTORY/TARGET/`.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let directory =
        env::args_os().nth(1).map(PathBuf::from).ok_or_else(|| io::Error::other("usage: write_corpus DIRECTORY"))?;
    for target in &framelog_fuzzing::TARGETS {
        fs::create_dir_all(directory.join(target.name))?;
        for (index, input) in (target.build_corpus)().iter().enumerate() {
            fs::write(directory.join(target.name).join(format!("seed-{index}")), input)?;
        }
    }
    Ok(())
}
