//! One page about some results, with nothing in it that must be fetched.

pub(crate) mod chart;
mod page;
mod plots;

use std::fs;
use std::path::Path;

use floodline_check::{History, Verdict, judge};
use maud::Markup;

use crate::LabError;
use crate::outcome::{Sort, Summary, Timing, Waits};

pub struct Report {
    runs: Vec<Run>,
    /// Each with the name of its file.
    plots: Vec<(String, Markup)>,
}

struct Run {
    title: String,
    /// Runs of one series are joined by a line, in the plot against load.
    series: String,
    summary: Summary,
    /// Missing if the result has no history.
    verdict: Option<Verdict>,
}

impl Run {
    /// `FOLDER`, or `SERIES=FOLDER`.
    fn read(argument: &str) -> Result<Self, LabError> {
        let named = argument.split_once('=').filter(|_| !Path::new(argument).exists());
        let (series, folder) = named.unwrap_or(("Floodline", argument));
        let (summary, history) = (Path::new(folder).join(Summary::FILE), Path::new(folder).join(History::FILE));
        let json = fs::read(&summary).map_err(LabError::in_file(&summary))?;
        let summary: Summary = serde_json::from_slice(&json).map_err(LabError::in_file(&summary))?;
        let history = history.exists().then(|| History::load(&history)).transpose();
        let verdict = history.map_err(LabError::setup)?.as_ref().map(judge);
        let own_name =
            Path::new(folder).file_name().map_or(summary.scenario.clone(), |name| name.display().to_string());
        Ok(Self {
            title: if named.is_some() { series.into() } else { own_name },
            series: series.into(),
            summary,
            verdict,
        })
    }

    fn find(&self) -> Timing {
        self.summary.find.get(&Sort::Probe).cloned().unwrap_or_default()
    }

    fn ratio(&self, percentile: fn(&Waits) -> Option<f64>) -> Option<f64> {
        let Timing { measured, limit, .. } = self.find();
        Some(percentile(&measured)? / percentile(&limit)?)
    }
}

impl Report {
    /// Each result is a folder, or `SERIES=FOLDER`.
    pub fn new(results: &[String]) -> Result<Self, LabError> {
        let mut runs = results.iter().map(|result| Run::read(result)).collect::<Result<Vec<_>, _>>()?;
        if runs.is_empty() {
            return Err(LabError::Setup("give at least one result".into()));
        }
        let titles: Vec<String> = runs.iter().map(|run| run.title.clone()).collect();
        for run in runs.iter_mut().filter(|run| titles.iter().filter(|title| **title == run.title).count() > 1) {
            run.title = format!("{}, {} a day", run.title, chart::figure(run.summary.writes_a_day));
        }
        let mut plots = vec![("find".into(), plots::find(&runs)), ("bytes".into(), plots::bytes(&runs))];
        plots.extend(plots::load(&runs).map(|plot| ("load".into(), plot)));
        plots.extend(plots::buffers(&runs).into_iter().map(|(role, plot)| (format!("buffer-{}", role.name()), plot)));
        plots.extend(["custody-custodied".into(), "custody-lasting".into()].into_iter().zip(plots::custody(&runs)));
        Ok(Self { runs, plots })
    }

    pub fn write_page(&self, path: &Path) -> Result<(), LabError> {
        fs::write(path, self.page().0).map_err(LabError::in_file(path))
    }

    /// An SVG file for each.
    pub fn write_plots(&self, folder: &Path) -> Result<(), LabError> {
        fs::create_dir_all(folder).map_err(LabError::in_file(folder))?;
        self.plots.iter().try_for_each(|(name, plot)| {
            let path = folder.join(format!("{name}.svg"));
            fs::write(&path, format!("{}\n", plot.0)).map_err(LabError::in_file(&path))
        })
    }
}
