//! A small living valley of real processes, with a page that shows it.

mod ferrying;
mod holdings;
mod journey;
mod living;
mod roads;
mod scene;
mod server;

use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use std::thread::JoinHandle;

use floodline_fleet::Role;
use parking_lot::Mutex;
pub use scene::{Control, Followed, Hold, Line, Member, Scene, Sighting, Vehicle};

use self::living::Living;
use self::server::Server;
use crate::{LabError, Processes, Progress};

pub struct Options {
    /// For the page, on loopback. With 0, any free one.
    pub port: u16,
    /// How many of the valley's seconds pass in one of ours.
    pub speed: f64,
    /// Whether the valley is two districts, which only the drone connects.
    pub districts: bool,
    /// Whether there is a headquarters, to which the first writer's camp and the last camp stay linked.
    pub headquarters: bool,
    /// Interrupting it stops the valley.
    pub progress: Arc<Progress>,
}

impl Default for Options {
    fn default() -> Self {
        Self { port: 7300, speed: 300.0, districts: false, headquarters: false, progress: Arc::default() }
    }
}

/// The valley lives until this is dropped.
pub struct Demo {
    server: Server,
    scene: Arc<Mutex<Scene>>,
    controls: Sender<Control>,
    progress: Arc<Progress>,
    thread: Option<JoinHandle<Result<(), LabError>>>,
}

impl Demo {
    /// Returns once every device is serving. `narrate` is told each line of the story as it happens.
    pub fn start(
        host: Processes,
        options: Options,
        narrate: impl Fn(&Line) + Send + 'static,
    ) -> Result<Self, LabError> {
        let (scene, (controls, orders)) = (Arc::new(Mutex::new(Scene::default())), channel());
        let server = Server::start(options.port, scene.clone(), controls.clone())?;
        let living = Living::start(&host, &options, Box::new(narrate))?;
        *scene.lock() = living.scene();
        let shown = scene.clone();
        let thread = std::thread::spawn(move || living.live(&orders, &shown));
        Ok(Self { server, scene, controls, progress: options.progress, thread: Some(thread) })
    }

    pub fn url(&self) -> String {
        format!("http://{}/", self.server.address)
    }

    /// Where to look, and what to type.
    pub fn introduction(&self, program: &Path) -> String {
        let devices = self.scene().devices;
        let far = devices.iter().rfind(|device| device.is_a_camps_shelter()).expect("the valley has shelters");
        let near = devices.iter().find(|device| device.role == Role::Handheld).expect("the valley has phones");
        let command = |device: &Member| format!("{} --data {}", program.display(), device.folder.display());
        [
            format!("The valley, live:  {}", self.url()),
            format!("The desk at {}:  {}\n", far.name, far.desk),
            format!("Log a sighting on {}, at the top of the valley:", near.name),
            format!("  {} sighting \"Luis Vega\" --status alive --place \"Weir jetty\"", command(near)),
            format!("and once the trucks have carried it, find it at {}:", far.name),
            format!("  {} search \"Luis Vega\"\n", command(far)),
            "Ctrl-C stops everything.\n".into(),
        ]
        .join("\n")
    }

    pub fn scene(&self) -> Scene {
        self.scene.lock().clone()
    }

    /// It takes effect at the valley's next tick.
    pub fn control(&self, control: Control) {
        let _ = self.controls.send(control);
    }

    /// Until it is interrupted, or breaks down.
    pub fn wait(mut self) -> Result<(), LabError> {
        match self.thread.take().map(JoinHandle::join) {
            Some(Ok(Err(error))) if !matches!(error, LabError::Interrupted) => Err(error),
            Some(Err(panic)) => std::panic::resume_unwind(panic),
            _ => Ok(()),
        }
    }
}

impl Drop for Demo {
    fn drop(&mut self) {
        self.progress.interrupt();
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
    }
}
