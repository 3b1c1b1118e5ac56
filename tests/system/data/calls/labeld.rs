// The toy of labeld.c in Rust, whose string literals have no terminator.
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};

static JOB_COUNT: AtomicUsize = AtomicUsize::new(1);

fn handle_request(line: &str) -> String {
    let script = match line.strip_prefix("LABEL ") {
        Some(text) => format!("echo {}", text),
        None => format!(
            "echo job{} | cut -c -3",
            JOB_COUNT.fetch_add(1, Ordering::Relaxed)
        ),
    };
    let result = match line {
        "SYSTEM" => Command::new("uname").output(),
        _ => Command::new("sh").arg("-c").arg(script).output(),
    };
    match result {
        Ok(output) => format!(
            "OK {}\n",
            String::from_utf8_lossy(&output.stdout).replace('\n', " ")
        ),
        Err(_) => String::from("FAILED\n"),
    }
}

fn serve_client(stream: TcpStream) {
    for line in BufReader::new(&stream).lines().map_while(Result::ok) {
        let _ = (&stream).write_all(handle_request(&line).as_bytes());
    }
}

fn main() {
    let address = format!("127.0.0.1:{}", std::env::args().last().unwrap());
    for stream in TcpListener::bind(address).unwrap().incoming().flatten() {
        std::thread::spawn(|| serve_client(stream));
    }
}
