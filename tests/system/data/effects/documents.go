// documentsd (toys/services/documents/main.c) in Go, which makes its own system calls. It loads no
// library. Arguments: PORT [patched]
package main

import (
	"bufio"
	"encoding/hex"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

var root, _ = filepath.Abs("toy-files")
var startTime = time.Now().UnixNano()
var incidentCount int64

func resolveName(directoryName, name string) (path string, isOutside bool) {
	path, _ = url.PathUnescape(name)
	if !filepath.IsAbs(path) {
		path = filepath.Join(root, directoryName, path)
	}
	path = filepath.Clean(path)
	return path, !strings.HasPrefix(path, root+"/"+directoryName+"/")
}

// Planted bug: nothing keeps `name` inside uploads/.
func storeDocument(verb, name string, content []byte) error {
	path, isOutside := resolveName("uploads", name)
	if isOutside && len(os.Args) > 2 {
		return os.ErrPermission
	}
	firstPath := path
	if verb == "MOVE" {
		firstPath = fmt.Sprintf("%s/uploads/part-%d", root, time.Now().UnixNano())
	}
	err := os.WriteFile(firstPath, content, 0o644)
	if err == nil && verb == "MOVE" {
		err = os.Rename(firstPath, path)
	}
	if err == nil && isOutside {
		atomic.AddInt64(&incidentCount, 1)
	}
	return err
}

func runCommand(verb, name string, content []byte) (err error) {
	switch verb {
	case "STORE", "DIRECT", "MOVE":
		return storeDocument(verb, name, content)
	case "EXPORT":
		if path, isOutside := resolveName("exports", name); !isOutside {
			return os.WriteFile(path, content, 0o644)
		}
		return os.ErrPermission
	case "REPORT":
		number, _ := strconv.Atoi(name)
		directory := fmt.Sprintf("%s/reports/%d", root, number)
		os.MkdirAll(directory, 0o755)
		return os.WriteFile(directory+"/report.txt", []byte("\n"), 0o644)
	case "READ":
		path, _ := resolveName("uploads", name)
		_, err = os.ReadFile(path)
	}
	return err
}

func serveClient(connection net.Conn) {
	defer connection.Close()
	for lines := bufio.NewScanner(connection); lines.Scan(); {
		words := append(strings.Fields(lines.Text()), "", "", "")
		content, _ := hex.DecodeString(words[2])
		if words[0] == "STATUS" {
			count := atomic.LoadInt64(&incidentCount)
			fmt.Fprintf(connection, "STATUS start=%d incidents=%d;\n", startTime, count)
		} else if runCommand(strings.ToUpper(words[0]), words[1], content) == nil {
			fmt.Fprintln(connection, "OK")
		} else {
			fmt.Fprintln(connection, "ERROR")
		}
	}
}

func main() {
	listener, err := net.Listen("tcp", "127.0.0.1:"+os.Args[1])
	for err == nil {
		var connection net.Conn
		if connection, err = listener.Accept(); err == nil {
			go serveClient(connection)
		}
	}
	panic(err)
}
