//! `docs/promises.md` names only tests that exist.

use std::{fs, path::Path};

/// Appends the Rust and Python sources below `directory` to `text`.
fn read_sources(directory: &Path, text: &mut String) {
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            read_sources(&path, text);
        } else if (path.extension()).is_some_and(|extension| extension == "rs" || extension == "py")
        {
            *text += &fs::read_to_string(path).unwrap();
        }
    }
}

#[test]
fn every_test_in_the_table_of_promises_exists() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let mut sources = String::new();
    for directory in ["crates", "examples", "python/tests"] {
        read_sources(&root.join(directory), &mut sources);
    }
    let page = fs::read_to_string(root.join("docs/promises.md")).unwrap();
    let names: Vec<_> = (page.lines())
        .filter_map(|row| row.split('|').nth(2))
        .flat_map(|cell| cell.split('`').skip(1).step_by(2))
        .filter(|name| !name.contains('/'))
        .collect();
    assert!(names.len() > 100, "{names:?}");
    for name in names {
        let is_defined = |keyword| sources.contains(&format!("{keyword} {name}("));
        assert!(
            is_defined("fn") || is_defined("def"),
            "no test is named {name}"
        );
    }
}
