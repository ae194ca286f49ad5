//! A backup in a real S3 server, SeaweedFS.

use std::{
    fs::File,
    io::Read,
    net::{Shutdown, TcpListener},
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
    thread,
};

use super::*;

const IDENTITIES: &str = r#"{"identities": [{"name": "test", "actions": ["Admin"],
    "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}]}]}"#;
/// Each of these flags of the server takes the next reserved port.
const PORT_FLAGS: [&str; 8] = [
    "s3.port",
    "filer.port",
    "master.port",
    "volume.port",
    "s3.port.grpc",
    "filer.port.grpc",
    "master.port.grpc",
    "volume.port.grpc",
];
const LOCATION: &str = "s3://backups/chain/1";

/// SeaweedFS on loopback, with the bucket `backups`.
struct S3Server {
    process: Process,
    ports: PortReservation,
    directory: TempDir,
}

impl S3Server {
    fn start() -> Self {
        let (directory, ports) = (
            TempDir::new().unwrap(),
            PortReservation::new(PORT_FLAGS.len()).unwrap(),
        );
        fs::write(directory.path().join("s3.json"), IDENTITIES).unwrap();
        let flags = "server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false \
            -master.peers=none -master.volumeSizeLimitMB=64 -volume.max=32 -volume.minFreeSpace=0 \
            -filer.localSocket=filer.sock -s3 -s3.ip.bind=127.0.0.1 -s3.port.iceberg=0 \
            -s3.localSocket=s3.sock -s3.config=s3.json";
        let port_flags = PORT_FLAGS.iter().zip(ports.base_port..);
        let mut command = Command::new("weed");
        command
            .env_clear()
            .env("PATH", std::env::var_os("PATH").unwrap())
            .args(flags.split_whitespace())
            .args(port_flags.map(|(flag, port)| format!("-{flag}={port}")))
            .current_dir(directory.path())
            .stderr(File::create(directory.path().join("log")).unwrap());
        let process = Process(command.spawn().expect("SeaweedFS's `weed` is on PATH"));
        let has_status = |port, method, path, status| {
            let status_line = send_request(port, method, path).and_then(|mut lines| lines.next());
            status_line.is_some_and(|it| it.split(' ').nth(1) == Some(status))
        };
        wait_until("the S3 server answers", || {
            has_status(ports.base_port, "GET", "/healthz", "200")
        });
        wait_until("the bucket exists", || {
            has_status(ports.base_port + 1, "POST", "/buckets/backups/", "201")
        });
        Self {
            process,
            ports,
            directory,
        }
    }

    /// With an endpoint and a key, and no other variable, the command contacts only this server.
    fn configure_command(&self, mut command: Command) -> Command {
        command.env_clear().envs([
            (
                "AWS_ENDPOINT",
                &*format!("http://127.0.0.1:{}", self.ports.base_port),
            ),
            ("AWS_ALLOW_HTTP", "true"),
            // A plaintext endpoint needs no CA certificates.
            ("SSL_CERT_FILE", "/dev/null"),
            ("AWS_REGION", "us-east-1"),
            ("AWS_ACCESS_KEY_ID", "test-key"),
            ("AWS_SECRET_ACCESS_KEY", "test-secret"),
        ]);
        command
    }

    /// Replaces the lease below `prefix` once it exists, as the late renewal of a killed process does.
    fn replace_lease(&self, prefix: &str) {
        let (port, path) = (
            self.ports.base_port + 1,
            format!("/buckets/backups/{prefix}/lock"),
        );
        wait_until("the lease exists", || {
            send_request(port, "GET", &path)
                .and_then(|mut lines| lines.next())
                .is_some_and(|it| it.contains("200"))
        });
        let mut stream = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).unwrap();
        let headers = "Host: 127.0.0.1\r\nConnection: close\r\nContent-Length: 8";
        write!(stream, "PUT {path} HTTP/1.1\r\n{headers}\r\n\r\nkilled 7").unwrap();
        let response = std::io::read_to_string(stream).unwrap();
        assert!(response.starts_with("HTTP/1.1 201"), "{response}");
    }

    fn send_signal(&self, signal: rustix::process::Signal) {
        let pid = rustix::process::Pid::from_child(&self.process.0);
        rustix::process::kill_process(pid, signal).unwrap();
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let log = fs::read_to_string(self.directory.path().join("log"));
            eprintln!("--- weed\n{}", log.unwrap_or_default());
        }
        // No flag moves these sockets into the server's directory.
        for (flag, port) in PORT_FLAGS.iter().zip(self.ports.base_port..) {
            if let Some(name) = flag.strip_suffix(".port.grpc") {
                fs::remove_file(format!("/tmp/seaweedfs-{name}-grpc-{port}.sock")).ok();
            }
        }
    }
}

/// Forwards between `client` and `server`, and closes both after 4 KiB of a response to a range request.
fn forward_connection(mut client: &TcpStream, mut server: &TcpStream) {
    let (remaining_bytes, mut buffer) = (&AtomicUsize::new(usize::MAX), [0; 1 << 16]);
    let find_text = |bytes: &[u8], text: &[u8]| {
        (bytes.windows(text.len())).position(|it| it.eq_ignore_ascii_case(text))
    };
    thread::scope(|scope| {
        scope.spawn(move || {
            while let Ok(length @ 1..) = client.read(&mut buffer) {
                let is_range = find_text(&buffer[..length], b"\r\nrange: bytes=").is_some();
                remaining_bytes.store(if is_range { 4096 } else { usize::MAX }, SeqCst);
                server.write_all(&buffer[..length]).ok();
            }
            server.shutdown(Shutdown::Both).ok();
        });
        while let Ok(length @ 1..) = server.read(&mut buffer) {
            let bytes = &mut buffer[..length.min(remaining_bytes.load(SeqCst))];
            let byte_count = remaining_bytes.fetch_sub(bytes.len(), SeqCst);
            // Without this header, `object_store` skips its own 10 attempts, which take many seconds.
            if let Some(index) = find_text(bytes, b"\r\netag:").filter(|_| byte_count <= 4096) {
                bytes[index + 2] = b'X';
            }
            if client.write_all(bytes).is_err() || bytes.len() < length {
                break;
            }
        }
        client.shutdown(Shutdown::Both).ok();
    });
}

#[test]
#[ignore = "needs SeaweedFS, which .ci/run installs"]
fn backup_completes_its_checks_although_each_range_request_is_interrupted() {
    let (server, fixture) = (
        S3Server::start(),
        Fixture::start("dense", "--shards 1 --partitions 1"),
    );
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let port = server.ports.base_port;
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let server = TcpStream::connect((Ipv4Addr::LOCALHOST, port)).unwrap();
            thread::spawn(move || forward_connection(&client, &server));
        }
    });
    for height in [2, 8] {
        fixture.submit_prefix(height);
        let command = fixture.create_command(&format!("backup --once --to {LOCATION}"));
        run_successfully(
            server
                .configure_command(command)
                .env("AWS_ENDPOINT", &endpoint),
        );
    }
    let mut command = server.configure_command(create_restore_command(LOCATION.as_ref(), ""));
    command.env("AWS_ENDPOINT", &endpoint);
    assert_creates_height(command, 8);
}

#[test]
#[ignore = "needs SeaweedFS, which .ci/run installs"]
fn backup_in_an_s3_server_outlasts_its_pause_expires_and_is_restored_and_joined() {
    let (server, fixture) = (
        S3Server::start(),
        Fixture::start("dense", "--shards 1 --partitions 2"),
    );
    let create_backup = |arguments: &str| {
        server.configure_command(fixture.create_command(&format!("backup {arguments}")))
    };
    let create_restore = |arguments: &str| {
        server.configure_command(create_restore_command(LOCATION.as_ref(), arguments))
    };
    let wait_for_heights = |expected: &str| {
        wait_until(expected, || {
            list_covered_heights(create_restore("")) == [expected]
        });
    };
    let mut command = create_backup(&format!("--to {LOCATION}"));
    assert_refused(
        command.env("AWS_SECRET_ACCESS_KEY", "wrong"),
        "SignatureDoesNotMatch",
    );
    assert_refused(
        &mut create_restore("--list"),
        "s3://backups/chain/1 has no backup",
    );

    fixture.submit_prefix(1);
    let backup = Process(
        create_backup(&format!("--log-interval 50ms --to {LOCATION}"))
            .spawn()
            .unwrap(),
    );
    wait_for_heights("1 to 1");
    assert_refused(
        &mut create_backup(&format!("--once --to {LOCATION}")),
        "another `kiroa backup` is writing to",
    );
    server.send_signal(rustix::process::Signal::STOP);
    fixture.submit_prefix(4);
    server.send_signal(rustix::process::Signal::CONT);
    wait_for_heights("1 to 4");
    drop(backup);
    assert_creates_height(create_restore("--height 3"), 3);

    for (height, arguments) in [(6, "--base-interval 0s"), (8, "--retention 0s")] {
        fixture.submit_prefix(height);
        run_successfully(&mut create_backup(&format!(
            "--once {arguments} --to {LOCATION}"
        )));
    }
    wait_for_heights("4 to 8");
    assert_creates_height(create_restore(""), 8);
    let header_hash = fixture.get_status()["header_hash"].clone();
    let join = format!(
        "join --backup {LOCATION} --trusted-header-hash {}",
        header_hash.as_str().unwrap()
    );
    let mut command = server.configure_command(create_command(&join));
    // This client loads the system's certificates.
    command.env_remove("SSL_CERT_FILE");
    let joined =
        Fixture::create_with_command(Vector::load("dense"), command, "--shards 1 --partitions 1");
    assert_cluster_continues(joined, 8);
}

#[test]
#[ignore = "needs SeaweedFS, which .ci/run installs"]
fn backup_continues_after_a_late_renewal_of_its_killed_predecessor() {
    let layout = format!("--shards 1 --partitions 1 {SMALL_PIECES}");
    let (server, fixture) = (S3Server::start(), Fixture::start("dense", &layout));
    fixture.submit_prefix(2);
    let [mut single, mut continuous] =
        [("single", "--once"), ("continuous", "")].map(|(prefix, flag)| {
            // At this rate, the base takes seconds.
            let arguments =
                format!("backup --max-base-rate 8000 {flag} --to s3://backups/{prefix}");
            let backup = server
                .configure_command(fixture.create_command(&arguments))
                .spawn();
            let backup = Process(backup.unwrap());
            server.replace_lease(prefix);
            backup
        });
    assert!(single.0.wait().unwrap().success());
    let create_restore =
        |location: &str| server.configure_command(create_restore_command(location.as_ref(), ""));
    for height in [2, 4] {
        fixture.submit_prefix(height);
        let expected = [format!("2 to {height}")];
        wait_until(&format!("the backup covers {expected:?}"), || {
            assert_eq!(continuous.0.try_wait().unwrap(), None);
            list_covered_heights(create_restore("s3://backups/continuous")) == expected
        });
    }
    assert_creates_height(create_restore("s3://backups/single"), 2);
    assert_creates_height(create_restore("s3://backups/continuous"), 4);
}
