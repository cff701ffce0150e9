# shellcheck shell=bash
# Changes to a fresh copy of HEAD that has its own build directory.
repository=$(git -C "$(dirname "${BASH_SOURCE[0]}")" rev-parse --show-toplevel)
source_directory=$repository/target/planted-bugs/source
export CARGO_TARGET_DIR=$repository/target/planted-bugs/build RUST_BACKTRACE=0

rm -rf "$source_directory"
mkdir -p "$source_directory"
git -C "$repository" archive HEAD | tar -x -m -C "$source_directory"
cd "$source_directory" || exit
