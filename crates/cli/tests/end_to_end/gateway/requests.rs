//! Bad requests, limits and the OpenAPI description, over plain HTTP.

use reqwest::Method;
use serde_json::Value;

use super::network::Devnet;

/// Sends `request`, such as `GET /v1/status`, and returns the HTTP status and the JSON body.
async fn send_request(devnet: &Devnet, request: &str, body: &str) -> (u16, Value) {
    let (method, path) = request.split_once(' ').unwrap();
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let url = format!("http://{}{path}", devnet.address);
    let request = client.request(method.parse::<Method>().unwrap(), url);
    let response = request.body(body.to_owned()).send().await.unwrap();
    let status = response.status().as_u16();
    (
        status,
        serde_json::from_slice(&response.bytes().await.unwrap()).unwrap(),
    )
}

fn format_submission(count: usize) -> String {
    serde_json::json!({"transactions": vec!["00"; count]}).to_string()
}

/// No budget covers an error, which its connection keeps until the client has read it.
#[tokio::test]
async fn error_quotes_only_the_start_of_a_large_request() {
    let (devnet, text) = (Devnet::start(""), "\u{7f}é".repeat(600_000));
    for body in [
        format!(r#"{{"transactions": "{text}"}}"#),
        format!(r#"{{"{text}": []}}"#),
    ] {
        let (status, response) = send_request(&devnet, "POST /v1/transactions", &body).await;
        let message = response["error"]["message"].as_str().unwrap();
        assert!(message.len() < 8 << 10, "{} bytes", message.len());
        assert!(status == 400 && message.starts_with("expected {"));
    }
}

#[tokio::test]
async fn bad_requests_get_errors_that_name_the_cause() {
    let devnet = Devnet::start("");
    let (post, account) = (
        "POST /v1/transactions",
        format!("GET /v1/accounts/{}", "0".repeat(64)),
    );
    for (request, body, expected_status, cause) in [
        (post, "", 400, "expected {\"transactions\""),
        (
            post,
            r#"{"transaction": []}"#,
            400,
            "unknown field `transaction`",
        ),
        (
            post,
            r#"{"transactions": ["00", "0g"]}"#,
            400,
            "transactions[1] is not hex",
        ),
        (
            post,
            r#"{"transactions": ["000"]}"#,
            400,
            "transactions[0] is not hex",
        ),
        (
            post,
            &format_submission(4097),
            400,
            "above the limit of 4096",
        ),
        (
            post,
            &" ".repeat((2 << 20) + 1),
            413,
            "limit of 2097152 bytes",
        ),
        (
            "POST /v1/transactions?wait_ms=10001",
            "",
            400,
            "wait_ms is 10001",
        ),
        ("GET /v1/transactions/12", "", 400, "hex"),
        ("GET /v1/transactions", "", 400, "either memo or memo_hex"),
        ("GET /v1/transactions?memo=", "", 400, "the memo is empty"),
        ("GET /v1/transactions?memo=caf%E9", "", 400, "not UTF-8"),
        ("GET /v1/transactions?memo=a&limit=0", "", 400, "limit is 0"),
        (
            &format!("{account}/transactions?cursor=x"),
            "",
            400,
            "cursor",
        ),
        (
            &format!("{account}?heigth=0"),
            "",
            400,
            "unknown field `heigth`",
        ),
        (
            &format!("{account}?height={}", u64::MAX),
            "",
            404,
            "above the indexed height",
        ),
        ("GET /v2/status", "", 404, "/v2/status is not a route"),
        ("DELETE /v1/status", "", 405, "does not take DELETE"),
    ] {
        let (status, answer) = send_request(&devnet, request, body).await;
        assert_eq!(status, expected_status, "{request}: {answer}");
        let message = answer["error"]["message"].as_str().unwrap();
        assert!(message.contains(cause), "{request}: {message}");
    }
    let (_, description) = send_request(&devnet, "GET /v1/openapi.json", "").await;
    for format in ["\"int32\"", "\"int64\""] {
        assert!(!description.to_string().contains(format), "{description}");
    }
    let asset = &description["components"]["schemas"]["Asset"]["properties"];
    assert_eq!(asset["supply"]["format"], "uint64");
    let marked_body = format!("\u{feff}{}", format_submission(0));
    assert_eq!(send_request(&devnet, post, &marked_body).await.0, 200);
    let page = include_str!("../../../../../docs/gateway.md");
    let paths = description["paths"].as_object().unwrap();
    assert_eq!(paths.len(), 7);
    for (path, operations) in paths {
        for method in operations.as_object().unwrap().keys() {
            let route = format!("`{} {path}`", method.to_uppercase());
            assert!(page.contains(&route), "docs/gateway.md lacks {route}");
        }
    }
}

#[tokio::test]
async fn client_above_a_rate_limit_is_refused_until_it_slows_down() {
    for (flags, count, unit) in [
        ("--max-request-rate 1", 0, "1 requests"),
        ("--max-transaction-rate 10", 10, "10 transactions"),
    ] {
        let (devnet, body) = (Devnet::start(flags), format_submission(count));
        // The rate is a limit in time, so the requests repeat until each outcome has occurred.
        for expected_status in [429, 200] {
            let deadline = std::time::Instant::now() + crate::fixture::TIMEOUT;
            let answer = loop {
                match send_request(&devnet, "POST /v1/transactions", &body).await {
                    (status, answer) if status == expected_status => break answer,
                    other => assert!(std::time::Instant::now() < deadline, "{other:?}"),
                }
            };
            assert_eq!(answer.to_string().contains(unit), expected_status == 429);
        }
    }
}

/// Such a cursor comes from another gateway, which is ahead.
#[tokio::test]
async fn page_waits_for_the_height_of_its_cursor() {
    let devnet = Devnet::start("");
    let height = devnet.client.get_status().await.unwrap().height + 3;
    let request = format!("GET /v1/transactions?memo=a&cursor={height}-0");
    let status = send_request(&devnet, &request, "").await.0;
    let indexed_height = devnet.client.get_status().await.unwrap().height;
    assert!(
        status == 503 || (status == 200 && indexed_height >= height),
        "{status}"
    );
}
