// The toy of labeld.c in Go: a static program without call frame information.
package main

import (
	"bufio"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
)

var jobCount int64

func handleRequest(line string) string {
	script := fmt.Sprintf("echo job%d | cut -c -3", atomic.AddInt64(&jobCount, 1))
	if strings.HasPrefix(line, "LABEL ") {
		script = "echo " + line[6:]
	}
	command := exec.Command("sh", "-c", script)
	if line == "SYSTEM" {
		command = exec.Command("uname")
	}
	output, _ := command.Output()
	if command.ProcessState == nil {
		return "FAILED\n"
	}
	return "OK " + strings.ReplaceAll(string(output), "\n", " ") + "\n"
}

func serveClient(connection net.Conn) {
	defer connection.Close()
	for scanner := bufio.NewScanner(connection); scanner.Scan(); {
		connection.Write([]byte(handleRequest(scanner.Text())))
	}
}

func main() {
	listener, err := net.Listen("tcp4", "127.0.0.1:"+os.Args[1])
	for err == nil {
		if connection, err := listener.Accept(); err == nil {
			go serveClient(connection)
		}
	}
}
