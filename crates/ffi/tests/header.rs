use std::path::Path;

#[test]
fn committed_header_matches_the_source() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let config = cbindgen::Config::from_file(directory.join("cbindgen.toml")).unwrap();
    let bindings =
        cbindgen::Builder::new().with_config(config).with_src(directory.join("src/lib.rs")).generate().unwrap();
    let mut expected = Vec::new();
    bindings.write(&mut expected);
    let path = directory.join("include/framelog.h");
    if std::env::var_os("FRAMELOG_UPDATE_HEADER").is_some() {
        std::fs::write(&path, &expected).unwrap();
    }
    let actual = std::fs::read_to_string(&path).unwrap().replace("\r\n", "\n");
    assert!(actual.as_bytes() == expected, "include/framelog.h is stale; run this test with FRAMELOG_UPDATE_HEADER=1");
}
