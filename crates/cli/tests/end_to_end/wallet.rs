//! The tutorial, and the commands that create keys, payments and blocks.

use std::{
    env,
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    path::Path,
    process::Command,
};

use kiroa_config::PortReservation;
use tempfile::TempDir;

use crate::fixture::{Fixture, assert_refused, create_command, run_successfully};

/// The first test vector of RFC 8032, in version 1 of the key file.
const SEED: &str = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60";
const ADDRESS: &str = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a";

struct Wallet(TempDir);

impl Wallet {
    /// Returns a directory with `account.key`.
    fn new() -> Self {
        let wallet = Self(TempDir::new().unwrap());
        wallet.write_file("account.key", &format_key(1, SEED));
        wallet
    }

    fn write_file(&self, name: &str, text: &str) {
        let path = self.0.path().join(name);
        fs::write(&path, text).unwrap();
        fs::set_permissions(path, Permissions::from_mode(0o600)).unwrap();
    }

    fn create_command(&self, arguments: &str) -> Command {
        let mut command = create_command(arguments);
        command.current_dir(self.0.path());
        command
    }

    #[track_caller]
    fn run_command(&self, arguments: &str) -> String {
        let output = run_successfully(&mut self.create_command(arguments));
        String::from_utf8(output).unwrap().trim().to_owned()
    }

    fn sign_payment(&self, nonce: u64) -> String {
        self.run_command(&format!(
            "{} --chain-id 1 --fee 1 --nonce {nonce}",
            format_pay()
        ))
    }
}

fn format_key(version: u32, seed: &str) -> String {
    format!("{{\n\"version\": {version},\n\"address\": \"{ADDRESS}\",\n\"seed\": \"{seed}\"\n}}\n")
}

fn format_pay() -> String {
    format!("pay --key account.key --to {ADDRESS} --amount 5")
}

fn format_pack(flags: &str) -> String {
    format!("pack payments.txt --height 1 --fee-recipient {ADDRESS} --blocks block.bin {flags}")
}

fn list_code_lines<'a>(page: &'a str, language: &str) -> Vec<&'a str> {
    let blocks = page.split("```").skip(1).step_by(2);
    let blocks = blocks.filter_map(|block| block.strip_prefix(language)?.strip_prefix('\n'));
    blocks.flat_map(str::lines).collect()
}

/// Returns whether `line` equals `pattern`, in which `…` stands for any text.
fn is_match(pattern: &str, line: &str) -> bool {
    let Some((prefix, pattern)) = pattern.split_once('…') else {
        return pattern == line;
    };
    line.strip_prefix(prefix)
        .is_some_and(|rest| (0..=rest.len()).any(|index| is_match(pattern, &rest[index..])))
}

fn read_page(name: &str) -> String {
    fs::read_to_string(
        Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("../../docs")
            .join(name),
    )
    .unwrap()
}

#[test]
fn tutorial_commands_print_what_the_page_shows() {
    assert_page_output(&read_page("tutorial.md"));
}

#[test]
fn tutorial_network_starts_again_with_the_same_commands() {
    let page = read_page("tutorial.md");
    let steps = Vec::from_iter(page.split("\n## "));
    let output = run_page(&[1, 2, 3, 8, 3, 8, 3, 8].map(|it| steps[it]).concat());
    assert_eq!(output.matches("{\"chain_id\":7,").count(), 3, "{output}");
}

#[test]
fn administration_examples_succeed_in_order() {
    let output = run_page(&read_page("administration.md"));
    assert_eq!(output.matches("\"success\"").count(), 7, "{output}");
}

#[test]
fn commands_for_a_block_by_hand_print_what_the_page_shows() {
    let (tutorial, page) = (read_page("tutorial.md"), read_page("cli.md"));
    let preparation = tutorial.split("## 3.").next().unwrap();
    let section = page
        .split("\n## ")
        .find(|it| it.starts_with("A block by hand"));
    assert_page_output(&[preparation, section.unwrap()].concat());
}

/// Runs the shell blocks of `page`, which must succeed, and returns their output.
fn run_page(page: &str) -> String {
    let (directory, ports) = (TempDir::new().unwrap(), PortReservation::new(8).unwrap());
    let init = format!("kiroa init --base-port {}", ports.base_port);
    let script = list_code_lines(page, "sh")
        .join("\n")
        .replace("kiroa init", &init)
        .replace(
            "--base-port 7400 ",
            &format!("--base-port {} ", ports.base_port),
        )
        .replace(":7380", &format!(":{}", ports.base_port + 7));
    let program_directory = Path::new(env!("CARGO_BIN_EXE_kiroa")).parent().unwrap();
    let search_path = format!(
        "{}:{}",
        program_directory.display(),
        env::var("PATH").unwrap()
    );
    let output = run_successfully(
        Command::new("bash")
            .args(["-euo", "pipefail", "-c"])
            .arg(format!("trap 'kill $(jobs -p)' ERR\n{script}\nwait"))
            .env("PATH", search_path)
            .env("no_proxy", "127.0.0.1")
            .current_dir(&directory),
    );
    String::from_utf8(output).unwrap()
}

/// Runs the shell blocks of `page`, whose output must have the lines of its text blocks.
fn assert_page_output(page: &str) {
    let output = run_page(page);
    let (mut lines, patterns) = (output.lines(), list_code_lines(page, "text"));
    assert!(patterns.len() > 8);
    for pattern in patterns {
        assert!(
            lines.any(|line| is_match(pattern, line)),
            "expected {pattern:?} in:\n{output}"
        );
    }
}

#[test]
fn new_key_is_private_and_never_replaces_a_file() {
    let wallet = Wallet::new();
    let address = wallet.run_command("key new new.key");
    let metadata = fs::metadata(wallet.0.path().join("new.key")).unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
    assert_refused(&mut wallet.create_command("key new new.key"), "exists");
    assert_eq!(wallet.run_command("key address new.key"), address);
    assert_ne!(wallet.run_command("key new other.key"), address);
}

#[test]
fn damaged_or_shared_key_is_refused_without_printing_its_seed() {
    let wallet = Wallet::new();
    for (text, cause) in [
        (format_key(2, SEED), "found version 2"),
        (format_key(1, &SEED[..63]), "64 hex digits"),
        (
            format_key(1, &SEED.replace("7f60", "7f61")),
            "not the private key",
        ),
        (format!("{SEED:?}"), "expected the JSON"),
    ] {
        wallet.write_file("damaged.key", &text);
        let output = assert_refused(&mut wallet.create_command("key address damaged.key"), cause);
        assert!(!String::from_utf8_lossy(&output.stderr).contains(&SEED[..16]));
    }
    let path = wallet.0.path().join("account.key");
    fs::set_permissions(path, Permissions::from_mode(0o640)).unwrap();
    assert_refused(
        &mut wallet.create_command("key address account.key"),
        "chmod 600",
    );
}

#[test]
fn crlf_byte_order_marks_and_upper_case_hex_change_nothing() {
    let wallet = Wallet::new();
    let payments = [wallet.sign_payment(0), wallet.sign_payment(1)];
    wallet.write_file("payments.txt", &payments.join("\n"));
    let expected = wallet.run_command(&format_pack(""));
    assert!(expected.ends_with(" 2 transactions"));

    let key = format_key(1, &SEED.to_uppercase()).replace('\n', "\r\n");
    wallet.write_file("account.key", &format!("\u{feff}{key}"));
    assert_eq!(wallet.sign_payment(0), payments[0]);
    let [first, second] = payments.map(|payment| payment.to_uppercase());
    let text = format!("\u{feff}{first}\r\n\r\n# rent\r\u{feff} 0x{second}\t# May\r\n");
    wallet.write_file("payments.txt", &text);
    assert_eq!(wallet.run_command(&format_pack("--force")), expected);

    wallet.write_file("hosts.txt", "\u{feff}127.0.0.1\r\n");
    let genesis = "\u{feff}{\"chain_id\": 1,\r\n\"min_fee\": 0, \"assets\": []}\r\n";
    wallet.write_file("genesis.json", genesis);
    wallet.run_command("init --dir cluster --genesis genesis.json --hosts @hosts.txt");
    assert!(
        wallet
            .run_command("targets --dir cluster")
            .contains("\"127.0.0.1:7400\"")
    );
}

#[test]
fn pack_names_an_invalid_line_and_replaces_no_file() {
    let wallet = Wallet::new();
    let payment = wallet.sign_payment(0);
    for (line, cause) in [
        (&payment[2..], "line 2: these 172 bytes"),
        ("rent", "line 2: expected"),
    ] {
        wallet.write_file("payments.txt", &format!("{payment}\n{line}\n"));
        assert_refused(&mut wallet.create_command(&format_pack("")), cause);
        assert!(!wallet.0.path().join("block.bin").exists());
    }
    wallet.write_file("payments.txt", "");
    assert_refused(
        &mut wallet.create_command(&format_pack("")),
        "has no transaction",
    );
    wallet.write_file("payments.txt", &payment);
    wallet.run_command(&format_pack(""));
    assert_refused(&mut wallet.create_command(&format_pack("")), "--force");
}

#[test]
fn pay_refuses_missing_and_invalid_fields() {
    let (wallet, fixture) = (
        Wallet::new(),
        Fixture::start("dense", "--shards 1 --partitions 1"),
    );
    let directory = fixture.cluster.directory.display();
    for (flags, cause) in [
        ("--fee 1 --nonce 0".to_owned(), "--chain-id"),
        (
            format!("--dir {directory} --fee 0"),
            "below the chain's minimum fee",
        ),
        (
            format!("--dir {directory} --memo {}", "x".repeat(256)),
            "the limit is 255",
        ),
    ] {
        assert_refused(
            &mut wallet.create_command(&format!("{} {flags}", format_pay())),
            cause,
        );
    }
}

#[test]
fn errors_name_missing_signatures_accounts_and_repeated_members() {
    let wallet = Wallet::new();
    let [second, third] =
        ["second", "third"].map(|it| wallet.run_command(&format!("key new {it}")));
    let create_account = format!("key multisig board --threshold 2 {ADDRESS} {second}");
    assert_refused(
        &mut wallet.create_command(&format!("{create_account} {second}")),
        &format!("{second} is repeated"),
    );
    let board = wallet.run_command(&format!("{create_account} {third}"));
    let text = fs::read_to_string(wallet.0.path().join("board")).unwrap();
    wallet.write_file("edited", &text.replace("\"threshold\": 2,", ""));
    assert_refused(
        &mut wallet.create_command("key address edited"),
        "missing field `threshold`",
    );
    let flags = "--chain-id 1 --fee 1 --nonce 0";
    let unsigned = wallet.run_command(&format!("pay --key board --to {third} --amount 5 {flags}"));
    wallet.write_file("unsigned", &format!("# rent\r\n{unsigned} # May"));
    let output = wallet
        .create_command("sign --key second unsigned")
        .output()
        .unwrap();
    let cause = format!("still needs 1 signature for {board}");
    assert!(String::from_utf8_lossy(&output.stderr).contains(&cause));
    wallet.write_file("payments.txt", str::from_utf8(&output.stdout).unwrap());
    for arguments in ["transaction submit payments.txt", &format_pack("")] {
        assert_refused(&mut wallet.create_command(arguments), &cause);
    }
    wallet.write_file(
        "complete",
        &wallet.run_command("sign --key third payments.txt"),
    );
    assert_refused(
        &mut wallet.create_command("sign --key account.key complete"),
        "has all its signatures",
    );
    let exchange = format!("exchange --key account.key --leg {board}:{ADDRESS}:0:5 {flags}");
    wallet.write_file("exchange", &wallet.run_command(&exchange));
    assert_refused(
        &mut wallet.create_command("sign --key third exchange"),
        "--account",
    );
}
