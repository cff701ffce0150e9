//! Keeps the C# package in step with the exported functions.

use std::path::{Path, PathBuf};

const RUNTIME_DIRECTORY: &str = "../../csharp/Runtime";
const GENERATED_FILE_NAME: &str = "NativeMethods.g.cs";

fn list_files(directory: &str, extension: &str, excluded_name: &str) -> Vec<PathBuf> {
    let mut paths: Vec<_> = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some_and(|actual| actual == extension) && !path.ends_with(excluded_name));
    paths.sort();
    paths
}

fn read_text(path: impl AsRef<Path>) -> String {
    std::fs::read_to_string(path).unwrap().replace("\r\n", "\n")
}

/// Enums are part of the public API. Structures are internal, and have handwritten wrappers.
fn rename_type(name: String) -> String {
    match name.strip_prefix("Framelog") {
        Some("State") => "SessionState".into(),
        Some(suffix @ ("Status" | "RequestKind" | "EventKind" | "Failure")) => suffix.into(),
        Some(suffix) => format!("Native{suffix}"),
        None => name,
    }
}

#[test]
fn committed_declarations_match_the_source() {
    let output_path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(GENERATED_FILE_NAME);
    // `memory.rs` is compiled only for WebAssembly.
    list_files("src", "rs", "memory.rs")
        .into_iter()
        .fold(csbindgen::Builder::new(), csbindgen::Builder::input_extern_file)
        .csharp_namespace("Framelog")
        .csharp_dll_name("framelog_ffi")
        .csharp_dll_name_if("UNITY_IOS && !UNITY_EDITOR", "__Internal")
        .csharp_generate_const_filter(|name| name.starts_with("FRAMELOG_"))
        .csharp_type_rename(rename_type)
        .generate_csharp_file(&output_path)
        .unwrap();
    let expected = read_text(output_path).replace("internal enum", "public enum");
    let path = Path::new(RUNTIME_DIRECTORY).join(GENERATED_FILE_NAME);
    if std::env::var_os("FRAMELOG_UPDATE_HEADER").is_some() {
        std::fs::write(&path, &expected).unwrap();
    }
    assert!(read_text(path) == expected, "{GENERATED_FILE_NAME} is stale; run this test with FRAMELOG_UPDATE_HEADER=1");
}

#[test]
fn wrapper_calls_every_function_of_the_header() {
    let wrapper: String = list_files(RUNTIME_DIRECTORY, "cs", GENERATED_FILE_NAME).iter().map(read_text).collect();
    let header = read_text("include/framelog.h");
    let words = header.split_inclusive([' ', '*', '(', '\n']);
    let mut calls: Vec<_> = words.filter(|word| word.starts_with("framelog_") && word.ends_with('(')).collect();
    assert!(calls.contains(&"framelog_get_last_error("));
    calls.retain(|call| !wrapper.contains(call));
    assert!(calls.is_empty(), "csharp/Runtime has no wrapper for {calls:?}");
}
