package org.floodline;

import android.app.Activity;
import android.content.Intent;
import android.net.Uri;
import android.webkit.CookieManager;
import android.webkit.DownloadListener;
import android.webkit.URLUtil;
import android.webkit.ValueCallback;
import android.webkit.WebChromeClient;
import android.webkit.WebResourceRequest;
import android.webkit.WebView;
import android.webkit.WebViewClient;
import android.widget.Toast;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.URL;
import java.net.URLConnection;

/** The node's own pages in a WebView, with what a browser would add: choosing a file, and saving an export. */
final class Desk extends WebChromeClient implements DownloadListener {
    private final Activity activity;
    private final WebView view;
    /** The node's address, or null before the first page. */
    private String origin;
    private ValueCallback<Uri[]> pendingChoice;
    private String pendingExport;

    Desk(Activity activity, WebView view) {
        this.activity = activity;
        this.view = view;
        view.getSettings().setJavaScriptEnabled(true);
        view.getSettings().setDomStorageEnabled(true);
        view.setWebChromeClient(this);
        view.setDownloadListener(this);
        view.setWebViewClient(new WebViewClient() {
            /** There is no address bar, so no other site may be shown. */
            @Override
            public boolean shouldOverrideUrlLoading(WebView view, WebResourceRequest request) {
                return !request.getUrl().toString().startsWith(origin + "/");
            }
        });
    }

    /** Keeps the page that is open, so that a restart of the node loses nothing that has been typed. */
    void open(String deskUrl) {
        if (deskUrl != null && !deskUrl.equals(origin)) {
            origin = deskUrl;
            view.loadUrl(origin + "/");
        }
    }

    void openSignIn(String deskUrl) {
        if (deskUrl != null) {
            origin = deskUrl;
            view.loadUrl(origin + "/sign-in");
        }
    }

    /** Returns whether there was a page to go back to. */
    boolean goBack() {
        boolean canGoBack = view.canGoBack();
        if (canGoBack) {
            view.goBack();
        }
        return canGoBack;
    }

    @Override
    public boolean onShowFileChooser(WebView view, ValueCallback<Uri[]> choice, FileChooserParams parameters) {
        pendingChoice = choice;
        activity.startActivityForResult(parameters.createIntent(), MainActivity.CHOOSE_FILE);
        return true;
    }

    void onFileChosen(int result, Intent data) {
        if (pendingChoice != null) {
            pendingChoice.onReceiveValue(FileChooserParams.parseResult(result, data));
            pendingChoice = null;
        }
    }

    @Override
    public void onDownloadStart(String url, String agent, String disposition, String type, long length) {
        pendingExport = url;
        Intent create = new Intent(Intent.ACTION_CREATE_DOCUMENT)
                .addCategory(Intent.CATEGORY_OPENABLE)
                .setType(type)
                .putExtra(Intent.EXTRA_TITLE, URLUtil.guessFileName(url, disposition, type));
        activity.startActivityForResult(create, MainActivity.SAVE_EXPORT);
    }

    void saveExport(final Uri file) {
        final String url = pendingExport;
        if (url == null) {
            // Android recreated the screen while the volunteer chose a place.
            tell(String.format(activity.getString(R.string.export_failed), file.getLastPathSegment()));
            return;
        }
        final String cookies = CookieManager.getInstance().getCookie(url);
        new Thread() {
            @Override
            public void run() {
                try {
                    download(url, cookies, file);
                    tell(activity.getString(R.string.export_saved));
                } catch (IOException error) {
                    tell(String.format(activity.getString(R.string.export_failed), error));
                }
            }
        }.start();
    }

    private void download(String url, String cookies, Uri file) throws IOException {
        URLConnection connection = new URL(url).openConnection(Proxy.NO_PROXY);
        connection.setRequestProperty("Cookie", cookies);
        try (InputStream from = connection.getInputStream();
                OutputStream to = activity.getContentResolver().openOutputStream(file)) {
            byte[] buffer = new byte[16 << 10];
            for (int length; (length = from.read(buffer)) >= 0; ) {
                to.write(buffer, 0, length);
            }
        }
    }

    private void tell(final String message) {
        activity.runOnUiThread(new Runnable() {
            @Override
            public void run() {
                Toast.makeText(activity, message, Toast.LENGTH_LONG).show();
            }
        });
    }
}
