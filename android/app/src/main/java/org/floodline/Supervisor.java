package org.floodline;

import android.util.Log;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A thread that keeps `floodline serve` running. It follows the node's log, so that nothing has to poll. */
final class Supervisor extends Thread {
    /** A node that cannot start at all must not flatten the battery, so the wait doubles up to the second figure. */
    private static final long FIRST_WAIT_MS = 1000, LONGEST_WAIT_MS = 30_000;
    /** A locked node serves a page too, which says how to unlock it. */
    private static final Pattern STARTED = Pattern.compile(" (?:started|waiting for the key) .* api=\"(http://[^\"]+)\"");
    private static final Pattern DISCOVERY = Pattern.compile(" discovery=\"(failing|working)\"");

    private final Program program;
    private final Runnable onChange;
    private Process process;
    private volatile String deskUrl;
    private volatile String failure;
    private volatile boolean isDiscoveryFailing;

    /** `onChange` is called on this thread. */
    Supervisor(Program program, Runnable onChange) {
        super("floodline-supervisor");
        this.program = program;
        this.onChange = onChange;
    }

    /** Null unless the node is running. */
    String deskUrl() {
        return deskUrl;
    }

    /** Why the node last stopped, or null if it has started since. */
    String failure() {
        return failure;
    }

    boolean isDiscoveryFailing() {
        return isDiscoveryFailing;
    }

    synchronized void shutDown() {
        interrupt();
        if (process != null) {
            process.destroy();
        }
    }

    @Override
    public void run() {
        try {
            for (long wait = FIRST_WAIT_MS; ; wait = Math.min(2 * wait, LONGEST_WAIT_MS)) {
                failure = serve();
                if (deskUrl != null) {
                    wait = FIRST_WAIT_MS;
                }
                deskUrl = null;
                isDiscoveryFailing = false;
                onChange.run();
                Thread.sleep(wait);
            }
        } catch (InterruptedException shutDown) {
            Log.i("floodline", "the service has stopped");
        }
    }

    /** Runs the node until it ends, and returns the reason. */
    private String serve() throws InterruptedException {
        try (BufferedReader log = Program.outputOf(launch())) {
            String error = null;
            for (String line; (line = log.readLine()) != null; ) {
                // The log holds nothing from any record.
                Log.i("floodline", line);
                follow(line);
                if (line.startsWith("error: ")) {
                    error = line;
                }
            }
            int status = process.waitFor();
            return error == null ? "exit status " + status : error;
        } catch (IOException error) {
            return error.toString();
        }
    }

    private synchronized Process launch() throws IOException, InterruptedException {
        if (isInterrupted()) {
            throw new InterruptedException();
        }
        if (process != null) {
            process.destroy();
        }
        process = program.start("serve");
        return process;
    }

    private void follow(String line) {
        Matcher started = STARTED.matcher(line), discovery = DISCOVERY.matcher(line);
        if (started.find()) {
            deskUrl = started.group(1);
            failure = null;
            onChange.run();
        } else if (discovery.find()) {
            isDiscoveryFailing = discovery.group(1).equals("failing");
            onChange.run();
        }
    }
}
