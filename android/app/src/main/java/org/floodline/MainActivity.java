package org.floodline;

import android.app.Activity;
import android.app.KeyguardManager;
import android.content.ActivityNotFoundException;
import android.content.ComponentName;
import android.content.Intent;
import android.content.ServiceConnection;
import android.net.Uri;
import android.os.Bundle;
import android.os.IBinder;
import android.provider.Settings;
import android.util.Log;
import android.view.Menu;
import android.view.MenuItem;
import android.view.View;
import android.webkit.WebView;
import android.widget.TextView;
import org.floodline.NodeService.Stage;

/** The app's one screen. It shows the form to join, then the form to set a password, and from then on the desk. */
public class MainActivity extends Activity implements ServiceConnection, View.OnClickListener, NodeService.Callback {
    /** The request codes of every activity that is started for a result. */
    static final int UNLOCK = 1, CHOOSE_FILE = 2, SAVE_EXPORT = 3;

    /** Null until it is connected. */
    private NodeService service;
    private Desk desk;
    /** A form that the volunteer has asked for although the phone is past that stage, or null. */
    private Stage requestedForm;
    /** Why the last form was refused, or null. */
    private String refusal;
    private boolean isBusy;

    @Override
    protected void onCreate(Bundle saved) {
        super.onCreate(saved);
        setContentView(R.layout.main);
        desk = new Desk(this, (WebView) findViewById(R.id.desk));
        findViewById(R.id.join).setOnClickListener(this);
        findViewById(R.id.set_password).setOnClickListener(this);
        Intent node = new Intent(this, NodeService.class);
        startForegroundService(node);
        bindService(node, this, BIND_AUTO_CREATE);
        // Android hands an old invitation back whenever it recreates the screen.
        boolean isRepeat = saved != null || (getIntent().getFlags() & Intent.FLAG_ACTIVITY_LAUNCHED_FROM_HISTORY) != 0;
        if (!isRepeat) {
            onNewIntent(getIntent());
        }
    }

    @Override
    protected void onDestroy() {
        if (service != null) {
            service.observe(null);
        }
        unbindService(this);
        super.onDestroy();
    }

    /** Any web page can open an invitation's link, so it only fills in the form. */
    @Override
    protected void onNewIntent(Intent intent) {
        Uri invitation = intent.getData();
        if (invitation != null) {
            field(R.id.code).setText(invitation.getLastPathSegment());
            request(Stage.NOT_JOINED);
        }
    }

    @Override
    public void onServiceConnected(ComponentName name, IBinder binder) {
        service = ((NodeService.Connection) binder).service();
        service.observe(new Runnable() {
            @Override
            public void run() {
                render();
            }
        });
        render();
    }

    /** Never called, since the service is in this process. */
    @Override
    public void onServiceDisconnected(ComponentName name) {}

    @Override
    public void onClick(View button) {
        isBusy = true;
        refusal = null;
        if (button == findViewById(R.id.join)) {
            field(R.id.staff_name).setText(typed(R.id.name));
            service.join(typed(R.id.code), typed(R.id.name), typed(R.id.shelter_address), this);
        } else {
            service.setPassword(typed(R.id.staff_name), field(R.id.password).getText().toString(), this);
        }
        render();
    }

    @Override
    public void done(String error) {
        isBusy = false;
        refusal = error;
        if (error == null) {
            requestedForm = null;
            field(R.id.password).setText("");
            if (service.stage() == Stage.READY) {
                desk.openSignIn(service.deskUrl());
                // Before Android 13 there is no such permission, and the result comes at once.
                requestPermissions(new String[] {"android.permission.POST_NOTIFICATIONS"}, 0);
            }
        }
        render();
    }

    /** Goes on to ask for exemption from Doze, which would suspend a phone that lies still. */
    @Override
    public void onRequestPermissionsResult(int request, String[] permissions, int[] results) {
        Uri app = Uri.parse("package:" + getPackageName());
        try {
            startActivity(new Intent(Settings.ACTION_REQUEST_IGNORE_BATTERY_OPTIMIZATIONS, app));
        } catch (ActivityNotFoundException absent) {
            Log.i("floodline", "this phone has no setting for battery optimisation");
        }
    }

    @Override
    public boolean onCreateOptionsMenu(Menu menu) {
        getMenuInflater().inflate(R.menu.main, menu);
        return true;
    }

    @Override
    public boolean onOptionsItemSelected(MenuItem item) {
        if (item.getItemId() == R.id.join_again) {
            request(Stage.NOT_JOINED);
            return true;
        }
        // Somebody who has only borrowed the phone must not get past the desk's password in this way.
        Intent unlock = getSystemService(KeyguardManager.class).createConfirmDeviceCredentialIntent(null, null);
        if (unlock == null) {
            request(Stage.NEEDS_PASSWORD);
        } else {
            startActivityForResult(unlock, UNLOCK);
        }
        return true;
    }

    @Override
    protected void onActivityResult(int request, int result, Intent data) {
        if (request == CHOOSE_FILE) {
            desk.onFileChosen(result, data);
        } else if (request == SAVE_EXPORT && result == RESULT_OK) {
            desk.saveExport(data.getData());
        } else if (request == UNLOCK && result == RESULT_OK) {
            request(Stage.NEEDS_PASSWORD);
        }
    }

    @Override
    public void onBackPressed() {
        if (requestedForm != null) {
            request(null);
        } else if (!desk.goBack()) {
            super.onBackPressed();
        }
    }

    private void request(Stage form) {
        requestedForm = form;
        refusal = null;
        render();
    }

    private void render() {
        if (service == null) {
            return;
        }
        Stage stage = service.stage();
        if (requestedForm != null && stage != Stage.NOT_JOINED) {
            stage = requestedForm;
        }
        if (isBusy) {
            stage = Stage.STARTING;
        }
        String problem = refusal == null ? service.problem() : refusal;
        field(R.id.problem).setText(problem);
        show(R.id.problem, problem != null);
        show(R.id.progress, stage == Stage.STARTING);
        show(R.id.setup, stage == Stage.NOT_JOINED || stage == Stage.NEEDS_PASSWORD);
        show(R.id.join_form, stage == Stage.NOT_JOINED);
        show(R.id.password_form, stage == Stage.NEEDS_PASSWORD);
        show(R.id.desk, stage == Stage.READY);
        if (stage == Stage.READY) {
            desk.open(service.deskUrl());
        }
    }

    private void show(int id, boolean isShown) {
        findViewById(id).setVisibility(isShown ? View.VISIBLE : View.GONE);
    }

    private TextView field(int id) {
        return (TextView) findViewById(id);
    }

    private String typed(int id) {
        return field(id).getText().toString().trim();
    }
}
