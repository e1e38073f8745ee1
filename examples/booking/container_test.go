package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"tierstore.example/tierstore/internal/dev/localcluster"
	"tierstore.example/tierstore/internal/dev/localcluster/localclustertest"
)

// startProgram returns the first line that command prints.
func startProgram(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	output, err := command.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	command.Stderr = os.Stderr
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = command.Process.Signal(unix.SIGTERM)
		_ = command.Wait()
	})
	line, err := bufio.NewReader(output).ReadString('\n')
	if err != nil {
		t.Fatalf("%v printed nothing: %v", command.Args, err)
	}
	return strings.TrimSpace(line)
}

// startContainer runs the service as an unprivileged user in its own mount
// namespace and root directory, with volume bound to /data. It returns its URL.
func startContainer(t *testing.T, root, volume string) string {
	command := exec.Command("sh", "-c", `mount --bind "$1" "$0/data" && mkdir -p "$0/proc" && mount --rbind /proc "$0/proc" &&
		exec chroot --userspec=1000:1000 "$0" /booking -listen 127.0.0.1:0`, root, volume)
	command.SysProcAttr = &unix.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
	return "http://" + strings.TrimPrefix(startProgram(t, command), "listening on ")
}

func sendRequest(t *testing.T, method, url string, result any) int {
	request, _ := http.NewRequestWithContext(t.Context(), method, url, nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Error(err)
		return 0
	}
	defer response.Body.Close()
	_ = json.NewDecoder(response.Body).Decode(result)
	return response.StatusCode
}

func readFirstEvent(t *testing.T, url string) string {
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	line, _ := bufio.NewReader(response.Body).ReadString('\n')
	return line
}

func killMountWorker(t *testing.T, volume string) {
	var statistics struct{ PID int }
	buffer := make([]byte, 1024)
	length, err := unix.Getxattr(volume, "tierstore.statistics", buffer)
	if err != nil || json.Unmarshal(buffer[:length], &statistics) != nil || unix.Kill(statistics.PID, unix.SIGKILL) != nil {
		t.Fatalf("kill the worker of %s: %v", volume, err)
	}
}

func TestContainersSellEachSeatOnceThroughMountCrashAndNodeRestarts(t *testing.T) {
	if err := exec.Command("unshare", "--mount", "true").Run(); err != nil {
		t.Skipf("mount namespaces are unavailable: %v", err)
	}
	cluster := localclustertest.Start(t, localcluster.Options{Mount: true})
	root := t.TempDir()
	build := exec.Command("go", "build", "-o", filepath.Join(root, "booking"), ".")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil || os.Mkdir(filepath.Join(root, "data"), 0o755) != nil {
		t.Fatalf("prepare the root directory: %v\n%s", err, output)
	}
	var volumes, urls []string
	for site := range 3 {
		volumes = append(volumes, t.TempDir())
		startProgram(t, exec.Command(localclustertest.GetBinary(t), "mount", "--config", cluster.GetSiteOnlyConfigPath(site), "--prefix", "volumes/sales", volumes[site]))
	}
	for _, volume := range volumes {
		urls = append(urls, startContainer(t, root, volume))
	}
	const seatCount = 12
	if status := sendRequest(t, http.MethodPut, fmt.Sprintf("%s/flights/F1?seats=%d", urls[0], seatCount), new(int)); status != http.StatusOK {
		t.Fatalf("creating a flight returned status %d", status)
	}
	if status := sendRequest(t, http.MethodPut, urls[0]+"/holds/B0-1?flight=F1&seat=0", new(any)); status != http.StatusOK {
		t.Fatalf("holding a seat returned status %d", status)
	}
	if event := readFirstEvent(t, urls[2]+"/flights/F1/events"); !strings.HasPrefix(event, `data: ["(held)","",`) {
		t.Fatalf("first event is %q, expected a seat map with the hold", event)
	}
	var winners [seatCount][]string
	for seat := range seatCount {
		switch seat {
		case 4:
			killMountWorker(t, volumes[1])
		case 8:
			localclustertest.InjectFault(t, cluster, localcluster.ActionKill, "site:2")
			if err := cluster.Heal(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		var group sync.WaitGroup
		var mutex sync.Mutex
		for site, url := range urls {
			group.Go(func() {
				id, status := fmt.Sprintf("B%d-%d", seat, site), http.StatusServiceUnavailable
				// A request that the dying worker has read fails, and the customer repeats it.
				for attempt := 0; attempt < 2 && status == http.StatusServiceUnavailable; attempt++ {
					status = sendRequest(t, http.MethodPut, fmt.Sprintf("%s/bookings/%s?flight=F1&seat=%d", url, id, seat), new(any))
				}
				mutex.Lock()
				defer mutex.Unlock()
				if status == http.StatusOK {
					winners[seat] = append(winners[seat], id)
				} else if status != http.StatusConflict {
					t.Errorf("booking %s returned status %d", id, status)
				}
			})
		}
		group.Wait()
	}
	if !slices.Equal(winners[0], []string{"B0-1"}) {
		t.Errorf("the held seat was confirmed to %v, expected B0-1", winners[0])
	}
	for site, url := range urls {
		var holders []string
		sendRequest(t, http.MethodGet, url+"/flights/F1", &holders)
		for seat, sold := range winners {
			if len(sold) != 1 || len(holders) != seatCount || holders[seat] != sold[0] {
				t.Fatalf("seat %d was confirmed to %v, and site %d shows %v", seat, sold, site, holders)
			}
		}
	}
	if bookings, err := os.ReadDir(filepath.Join(cluster.GetMountPath(0), "volumes/sales/bookings")); len(bookings) != seatCount {
		t.Errorf("the prefix has %d bookings (error %v), expected %d", len(bookings), err, seatCount)
	}
}
